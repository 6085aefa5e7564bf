package replicate

import "slices"

// A device merges concurrent versions with no person looking, so a merge lends its parents no support. It is
// supported once someone speaks for it and all its parents are, or once a person's version builds on it.
// Until then it is dormant: it is set aside with the late edit that is in it, and its other parents are heads again.

// speakFor gives a version the support of its author or of a vouch, and reports whether that was news.
func (d *document) speakFor(version *entry) bool {
	if version.dormant {
		return false
	} else if !version.spoken {
		version.spoken, d.approvals.of = true, nil
	}
	if version.mustWait() {
		return d.putToSleep(version)
	}
	wakesNone := len(d.dormant) == 0 || version == d.versions[len(d.versions)-1] && version.parentsSupported()
	news := d.uphold(version)
	if news && !wakesNone {
		d.wake()
	}
	return news
}

// putToSleep makes a version dormant, and reports whether another has gained support all the same.
// A vouch still shows that it was in time, with the earlier work that the same cuts ended, so nothing waits for those any more.
func (d *document) putToSleep(version *entry) bool {
	version.dormant, d.dormant = true, append(d.dormant, version)
	if version.signer.live {
		return false
	}
	for earlier := range version.unsupportedPast() {
		if sg := earlier.signer; !earlier.spoken && !sg.live && version.approves(sg) && version.knowledgeOf(sg) != aware {
			earlier.spoken, earlier.dormant, d.dormant = true, true, append(d.dormant, earlier)
		}
	}
	before := d.setAside
	d.wake()
	return d.setAside < before
}

func (e *entry) mustWait() bool {
	return !e.supported && !e.parentsSupported() && (e.merged || e.restsOnLateWork())
}

func (d *document) uphold(version *entry) bool {
	if !d.support(version) {
		return false
	}
	if d.approvals.of = nil; !version.merged {
		version.buildOnAncestors()
	}
	return true
}

func (e *entry) parentsSupported() bool {
	return !slices.ContainsFunc(e.links, func(parent *entry) bool { return !parent.supported })
}

func (e *entry) buildOnAncestors() {
	for todo := []*entry{e}; len(todo) > 0; {
		child := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		for _, parent := range child.links {
			if !parent.builtOn {
				parent.builtOn, todo = true, append(todo, parent)
			}
		}
	}
}

// wake supports the dormant versions that have nothing more to wait for.
func (d *document) wake() {
	for before := len(d.dormant) + 1; len(d.dormant) < before; {
		before = len(d.dormant)
		d.dormant = slices.DeleteFunc(d.dormant, func(version *entry) bool {
			if version.dormant = version.mustWait(); !version.dormant {
				d.uphold(version)
			}
			return !version.dormant
		})
	}
}

// upholdsParents reports whether a version's parents are supported for its sake.
func (e *entry) upholdsParents() bool { return e.supported && (!e.merged || e.builtOn) }
