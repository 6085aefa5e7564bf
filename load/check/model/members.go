package model

// suspensionFlaw applies the first half of rule 22.
func (s *Space) suspensionFlaw(n *Node, byOwner bool) string {
	appointed, emptied := false, false
	for earlier := range s.Past(n.Past).All() {
		appointed, emptied = appointed || isHold(earlier), emptied || earlier.Kind == Roster && len(earlier.Listed) == 0
	}
	if !byOwner && !isHold(n.via) && (n.via == nil || appointed && !emptied) {
		return "where there are hosts, only one of them or an owner brings in a suspension"
	}
	for earlier := range s.Past(n.Past).All() {
		if earlier.Kind == Follow && earlier.MemberList == n.MemberList {
			return unless(n.Scope == s.id, "a suspension is from the whole space")
		}
	}
	return "its past follows no such list"
}

// suspends applies the second half, the fence aside.
func suspends(cut, grant *Node) bool {
	return isGrantTo(grant, cut.Person) && grant.Level != Hold && grant.Lifts < cut.Suspension
}

// leads applies rule 23.
func leads(via, grant *Node) bool {
	return via.CanShare && via.Team != ID{} && via.Team == grant.Team && via.Scope == grant.Scope
}
