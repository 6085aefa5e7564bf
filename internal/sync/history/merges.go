package history

import "slices"

// A device merges concurrent versions with no person looking, so a merge lends its parents no support. It is
// supported once someone speaks for it and all its parents are, or once a person's version builds on it.
// Until then it is dormant: it is set aside with the late edit that is in it, and its other parents are heads again.

// speakFor gives a version the support of its author or of a vouch, and reports whether that was news.
func (d *Document) speakFor(version *Entry) bool {
	if version.Dormant {
		return false
	} else if !version.spoken {
		version.spoken, d.approvals.of = true, nil
	}
	if version.mustWait() {
		return d.putToSleep(version)
	}
	wakesNone := len(d.dormant) == 0 || version == d.Versions[len(d.Versions)-1] && version.parentsSupported()
	news := d.uphold(version)
	if news && !wakesNone {
		d.wake()
	}
	return news
}

// putToSleep makes a version dormant, and reports whether another has gained support all the same.
// A vouch still shows that it was in time, with the earlier work that the same revocations ended, so nothing waits for those any more.
func (d *Document) putToSleep(version *Entry) bool {
	version.Dormant, d.dormant = true, append(d.dormant, version)
	if version.Signer.Live {
		return false
	}
	for earlier := range version.UnsupportedPast() {
		if sg := earlier.Signer; !earlier.spoken && !sg.Live && version.approves(sg) && version.knowledgeOf(sg) != aware {
			earlier.spoken, earlier.Dormant, d.dormant = true, true, append(d.dormant, earlier)
		}
	}
	before := d.SetAside
	d.wake()
	return d.SetAside < before
}

func (e *Entry) mustWait() bool {
	return !e.Supported && !e.parentsSupported() && (e.merged || e.restsOnLateWork())
}

func (d *Document) uphold(version *Entry) bool {
	if !d.support(version) {
		return false
	}
	if d.approvals.of = nil; !version.merged {
		version.buildOnAncestors()
	}
	return true
}

func (e *Entry) parentsSupported() bool {
	return !slices.ContainsFunc(e.Links, func(parent *Entry) bool { return !parent.Supported })
}

func (e *Entry) buildOnAncestors() {
	for todo := []*Entry{e}; len(todo) > 0; {
		child := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		for _, parent := range child.Links {
			if !parent.builtOn {
				parent.builtOn, todo = true, append(todo, parent)
			}
		}
	}
}

// wake supports the dormant versions that have nothing more to wait for.
func (d *Document) wake() {
	for before := len(d.dormant) + 1; len(d.dormant) < before; {
		before = len(d.dormant)
		d.dormant = slices.DeleteFunc(d.dormant, func(version *Entry) bool {
			if version.Dormant = version.mustWait(); !version.Dormant {
				d.uphold(version)
			}
			return !version.Dormant
		})
	}
}

// upholdsParents reports whether a version's parents are supported for its sake.
func (e *Entry) upholdsParents() bool { return e.Supported && (!e.merged || e.builtOn) }
