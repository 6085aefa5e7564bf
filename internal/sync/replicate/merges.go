package replicate

import "slices"

// A device merges concurrent versions with no person looking, so a merge lends its parents no support. It is
// supported once someone speaks for it and all its parents are, or once a person's version builds on it.
// Until then it is dormant: it is set aside with the late edit that is in it, and its other parents are heads again.

// speakFor gives a version the support of its author or of a vouch, and reports whether that was news.
func (d *document) speakFor(version *entry) bool {
	if version.merged && !version.supported && !version.parentsSupported() {
		if !version.dormant {
			version.dormant, d.dormant = true, append(d.dormant, version)
		}
		return false
	}
	if !d.support(version) {
		return false
	}
	if !version.merged {
		version.buildOnAncestors()
	}
	d.wakeMerges()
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

// wakeMerges supports the dormant merges whose parents now all are.
func (d *document) wakeMerges() {
	for before := len(d.dormant) + 1; len(d.dormant) < before; {
		before = len(d.dormant)
		d.dormant = slices.DeleteFunc(d.dormant, func(merge *entry) bool {
			if merge.dormant = !merge.supported && !merge.parentsSupported(); !merge.dormant {
				d.support(merge)
			}
			return !merge.dormant
		})
	}
}

// upholdsParents reports whether a version's parents are supported for its sake.
func (e *entry) upholdsParents() bool { return e.supported && (!e.merged || e.builtOn) }
