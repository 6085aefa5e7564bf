package publication

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Copy is a public document, with the link that ties it to an original.
type Copy struct {
	Link Link
	// Public is its current version. It is zero if this device does not hold that.
	Public vault.Entry
	// Space is the one that it was published in. It is zero if this device is not in that.
	Space authority.SpaceID
	// Proven is set if the link is fit to act on. Any other is a writer's word, which a reader
	// has to take who cannot see the scope that the original was moved from.
	Proven bool
}

// Remote reports whether the copy is in a public scope that this device does not hold.
func (c Copy) Remote() bool { return c.Public.Version == item.ID{} }

// Up reports whether the copy is public, or may be.
func (c Copy) Up() bool { return !c.Public.Deleted && (!c.Remote() || !c.Link.Withdrawn) }

// Copies returns the public documents that a document is the original of, those that are up first. There are several
// if admins published it apart. A public document is its own.
func (r Register) Copies(doc Doc) []Copy {
	own, _ := r.copies(doc)
	return own
}

// AllCopies is Copies for whoever is to withdraw them. It fails if a failed read may have hidden one.
func (r Register) AllCopies(doc Doc) (own []Copy, _ error) {
	err := r.Vault.WithEveryRead(func() { own = r.Copies(doc) })
	return own, err
}

// Former returns those that were a document's copies, until another's text took their place.
func (r Register) Former(doc Doc) []Copy {
	_, former := r.copies(doc)
	return former
}

// Claimed returns the first of a document's copies that is in a space of this device's, even a withdrawn one.
func (r Register) Claimed(doc Doc) (vault.Entry, bool) {
	for _, c := range r.Copies(doc) {
		if !c.Remote() {
			return c.Public, true
		}
	}
	return vault.Entry{}, false
}

// IsPublicElsewhere reports whether a document may have a public copy in a space that it was moved from.
func (r Register) IsPublicElsewhere(doc Doc) bool {
	return slices.ContainsFunc(r.Copies(doc), func(c Copy) bool {
		return c.Space != doc.Scope.Space && (c.Up() || !c.Remote())
	})
}

func (r Register) copies(doc Doc) (own, former []Copy) {
	if doc.Scope == ScopeOf(doc.Scope.Space) {
		if public, err := r.Vault.Stat(doc.Scope, doc.Resource, item.ID{}); err == nil {
			own = append(own, Copy{Link: Link{Original: doc, Terms: Terms{Public: doc.Resource}}, Public: public, Space: doc.Scope.Space, Proven: true})
		}
		return own, nil
	}
	var down []Copy
	seen := map[item.ResourceID]bool{}
	for _, claim := range r.claims(r.linksTo(doc)) {
		c, ok := r.copyBy(claim)
		if !ok || seen[claim.Public] {
			continue
		}
		switch seen[claim.Public] = true; {
		case !r.holds(claim, c):
			former = append(former, c)
		case c.Up():
			own = append(own, c)
		default:
			down = append(down, c)
		}
	}
	return append(own, down...), former
}

// Current returns the current version of a public document of any of this device's spaces.
func (r Register) Current(public item.ResourceID) (vault.Entry, error) {
	doc, here := r.find(public, authority.SpaceID{})
	if !here || doc.Scope != ScopeOf(doc.Scope.Space) {
		return vault.Entry{}, vault.ErrNotFound
	}
	return r.Vault.Stat(doc.Scope, doc.Resource, item.ID{})
}

// copyBy fails if the link names something that is here and is no public document.
func (r Register) copyBy(claim claim) (Copy, bool) {
	c := Copy{Link: claim.Link, Proven: claim.proven}
	space := claim.Original.Scope.Space
	if _, here := r.find(claim.Public, space); !here {
		if (claim.Serial != 0 || claim.From == item.ResourceID{}) && !r.Vault.HoldsPublic(space) { // Only earlier releases carried a link out of its space.
			c.Space = space
		}
		c.Link.Withdrawn = c.Link.Withdrawn || r.saidToBeDown(claim.Link)
		return c, true
	}
	var err error
	c.Public, err = r.Current(claim.Public)
	c.Space = c.Public.Scope.Space
	return c, err == nil
}

// holds reports whether a copy is still that of a claim's original. It is not if it has been put up again in a later run,
// or if the latest publication was from another document.
func (r Register) holds(claim claim, c Copy) bool {
	switch {
	case c.Remote(), claim.root.Version == c.Public.Version:
		return true
	case c.Up() && c.Public.Serial.Run() > claim.root.Serial.Run():
		return false
	}
	latest, _ := r.latest(claim.Public)
	return !latest.proven || latest.root == claim.root || slices.Contains(r.Vault.Trail(latest.root.Original).Docs, claim.Original)
}

// latest returns the strongest of all claims to a public document.
func (r Register) latest(public item.ResourceID) (claim, bool) {
	if claims := r.claims(r.byCopy()[public]); len(claims) > 0 {
		return claims[0], true
	}
	return claim{}, false
}

func (r Register) indexByCopy() map[item.ResourceID][]Link {
	links := map[item.ResourceID][]Link{}
	for _, space := range r.Node.Spaces() {
		for _, link := range r.linksIn(space) {
			links[link.Public] = append(links[link.Public], link)
		}
	}
	return links
}

// Standing says whether a copy that is up should be.
type Standing struct {
	Copy
	// Trail begins where the link is.
	Trail vault.Trail
	// Due is set if the copy must come down.
	Due bool
}

// Standings judges each link in a space whose copy is up.
func (r Register) Standings(space authority.SpaceID) []Standing { return r.Judge(r.linksIn(space)) }

// StillDue judges again the links between a copy and its original.
func (r Register) StillDue(s Standing) bool {
	return slices.ContainsFunc(r.Judge(r.linksOf(s.Link.Original)), func(now Standing) bool {
		return now.Due && now.Link.Terms == s.Link.Terms && now.Trail.Last() == s.Trail.Last()
	})
}

// Judge does so for some links. The latest publication of a copy decides for all of its links.
func (r Register) Judge(links []Link) (standings []Standing) {
	for _, link := range links {
		for _, claim := range r.claims([]Link{link}) {
			c, ok := r.copyBy(claim)
			if !ok || !c.Up() {
				continue
			}
			latest, _ := r.latest(link.Public)
			trail := r.Vault.Trail(link.Original)
			decisive := r.Vault.Trail(latest.root.Original)
			if decisive.Last() == trail.Last() && r.holds(latest, c) {
				standings = append(standings, Standing{Copy: c, Trail: trail, Due: r.isDue(latest.root, c, decisive)})
			}
		}
	}
	return standings
}

// Stands reports whether a public version is current, and the copy of a listed original that nobody has recalled.
func (r Register) Stands(public vault.Entry) bool {
	latest, _ := r.latest(public.Resource)
	c, ok := r.copyBy(latest)
	trail := r.Vault.Trail(latest.root.Original)
	return ok && c.Proven && c.Public.Version == public.Version && trail.Fate == vault.FateListed && !r.isDue(latest.root, c, trail)
}

// isDue reports whether a publication must come down, given its original's trail.
func (r Register) isDue(link Link, c Copy, trail vault.Trail) bool {
	if r.RecalledAlong(link, trail) {
		return true
	} else if link.Serial == 0 {
		return r.wasAsked(link, c, trail) || trail.Ended() && (c.Remote() || !r.withdrawnSince(link, c.Public))
	}
	return trail.Ended() || trail.Last().Scope.Space != link.Original.Scope.Space || link.Version == c.Public.Version && r.Vault.ErasedAlong(trail, link.Source)
}
