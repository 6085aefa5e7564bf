package model

import "slices"

// flaw says why a record with a complete past is not well formed, if it is not.
func (s *Space) flaw(n *Node) string {
	for _, id := range n.Keep {
		if s.byID[id].Kind != Grant {
			return "it keeps what is no grant"
		}
	}
	for _, id := range n.Overrides {
		if r := s.byID[id]; (r.Kind != Remove || r.Person != n.Person) && (!n.ListsGrants || !sameAudienceAndScope(n, r)) {
			return "it overrides what is no remove of its audience"
		}
	}
	switch n.Kind {
	case Genesis:
		return unless(n.ID == s.id && len(n.Chain) > 0 && n.key() == n.Key && slices.Contains(n.Owners, n.Person), "no owner's device signed it")
	case Device:
		g := s.byID[n.Target]
		return unless(len(n.Chain) > 0 && (n.Target == ID{} && s.byOwner(n, n.Person) || isGrantTo(g, n.Person)), "its person is no owner and has no grant")
	case Succession:
		return unless(s.approved(n), "too few of those who decide have approved it")
	case Roster:
		return s.rosterFlaw(n)
	case Retire:
		// Who may retire a key is a matter of signatures alone.
		return unless(len(n.Chain) > 0, "it names no device")
	}
	if n.signer == nil || n.signer.Kind > Device || n.signer.key() != n.Key {
		return "its signer has no device record"
	}
	if n.Via != (ID{}) && !isGrantTo(n.via, n.signer.Person) {
		return "its via is not a grant to its signer"
	}
	owner := s.byOwner(n, n.signer.Person)
	asOwner := owner && n.via == nil
	if n.Kind == Setting {
		return unless(owner, "only owners set the lease")
	}
	if n.Kind == Follow {
		return unless(owner, "only owners follow a list")
	}
	if n.Suspension > 0 {
		return s.suspensionFlaw(n, asOwner)
	}
	if n.Kind == Policy {
		return unless(owner && !slices.ContainsFunc(n.Replaceable, func(id ID) bool { return !isHold(s.byID[id]) }), "only owners make a policy, and list hold grants in it")
	}
	if n.Successor != (ID{}) && !s.replaces(n) {
		return "its successor is no later grant to the same audience on the same scope"
	}
	if n.byHosts() {
		if flaw := s.motionFlaw(n); flaw != "" || n.Kind == Revoke {
			return flaw
		}
		asOwner = true
	}
	if n.Kind == Revoke {
		g := s.byID[n.Target]
		return unless(g != nil && g.Kind == Grant && (s.mayCut(n, g) || s.clearsUp(n, g)), "rule 3 does not let its signer cut that grant")
	}
	if !s.isScope(n.Scope) {
		return "it names no private scope"
	}
	switch n.Kind {
	case Group:
		return unless(asOwner || s.administers(n.via, n.Scope), "its signer does not administer the parent")
	case Horizon:
		return "" // anyone with a device record may draw one, since it changes nobody's level
	case Remove:
		return unless(owner || n.signer.Person == n.Person || n.via != nil, "its signer has no standing")
	default:
		return s.grantFlaw(n, asOwner)
	}
}

// grantFlaw applies rule 2.
func (s *Space) grantFlaw(n *Node, owner bool) string {
	admin := owner || s.administers(n.via, n.Scope)
	shared := n.via != nil && n.via.CanShare && n.via.Scope == n.Scope && n.Level <= n.via.Level
	switch {
	case n.Level < Hold || n.Level > Admin:
		return "it has no level"
	case n.Relay && n.Level != Hold:
		return "only a hold grant makes a relay"
	case n.Learner && (n.Level != Hold || n.Relay):
		return "only a hold grant that is no relay's makes a learner"
	case !admin && !shared:
		return "it does not narrow its parent"
	case n.Team != ID{} && !admin && n.via.Team != n.Team:
		return "only an admin marks a grant with a team that its parent is not of"
	case n.Level == Hold:
		return unless(owner && n.Scope == s.id && !n.CanShare && !n.isToScope(), "only owners grant hold, unshared, on the whole space")
	case n.isToScope():
		return unless(admin && s.isScope(n.ToScope) && n.Level <= Write && !n.CanShare, "a grant to a scope comes from an admin, is at most write and is not shared")
	}
	return ""
}

func (s *Space) administers(grant *Node, scope ID) bool {
	return grant != nil && grant.Level == Admin && s.within(scope, grant.Scope)
}

func isGrantTo(n *Node, person ID) bool {
	return n != nil && n.Kind == Grant && !n.isToScope() && n.Person == person
}

func unless(ok bool, flaw string) string {
	if ok {
		return ""
	}
	return flaw
}
