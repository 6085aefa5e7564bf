package model

// Node is a record in its place in a Space.
type Node struct {
	*Record
	// Flaw says why the record is not well formed, and is empty if it is.
	Flaw string

	index      int
	past       []*Node
	signer     *Node
	via        *Node
	cutsInPast bitset // positions in Space.cuts
	self       bitset // a cut's own position there
	killers    []*Node
	backers    []*Node
	weighed    bool // backers is filled in
	judged     bool // killers is filled in
}

// Space holds every record of one space that any peer held. It fills in
// caches as it is used, so it and its views belong to one goroutine.
type Space struct {
	id, public ID
	terms      []*Node // the genesis and the successions
	nodes      []*Node // a record comes after its past
	byID       map[ID]*Node
	cuts       []*Node

	groups      []*Node
	settings    []*Node
	policies    []*Node
	rosters     []*Node
	holds       []*Node        // hold grants
	toPerson    map[ID][]*Node // grants by audience
	toScopes    []*Node
	devices     map[ID][]*Node // genesis and device records by device key
	cutsAimedAt map[ID][]*Node // by target grant, removed person or retired key; successions by the space
	touched     map[[2]*Node]bool
	undermined  map[[2]*Node]bool
	pasts       map[string]*View

	hasNewTerms bool
	asking      map[[2]*Node]bool // the questions that falls has open
}

// NewSpace places records, given in any order. Those that are not well formed
// get a Flaw and have no effect. public is the ID of the public scope.
func NewSpace(id, public ID, records []*Record) *Space {
	s := &Space{
		id: id, public: public,
		byID:     make(map[ID]*Node, len(records)),
		toPerson: map[ID][]*Node{}, devices: map[ID][]*Node{}, cutsAimedAt: map[ID][]*Node{},
		touched: map[[2]*Node]bool{}, undermined: map[[2]*Node]bool{}, pasts: map[string]*View{}, asking: map[[2]*Node]bool{},
	}
	for _, r := range records {
		s.byID[r.ID] = &Node{Record: r, index: -1}
	}
	for _, r := range records {
		s.place(s.byID[r.ID])
	}
	return s
}

// Node returns a record by ID, or nil.
func (s *Space) Node(id ID) *Node { return s.byID[id] }

func (s *Space) place(n *Node) {
	if n.index >= 0 {
		return
	}
	for _, id := range n.Past {
		p := s.byID[id]
		if p == nil {
			n.Flaw = "its past is incomplete"
			continue
		}
		s.place(p)
		if p.Flaw != "" {
			n.Flaw = "its past holds a malformed record"
		}
		n.past = append(n.past, p)
		n.cutsInPast = n.cutsInPast.union(p.cutsInPast).union(p.self)
	}
	n.index = len(s.nodes)
	s.nodes = append(s.nodes, n)
	n.signer, n.via = s.byID[n.Signer], s.byID[n.Via]
	if n.Flaw == "" {
		n.Flaw = s.flaw(n)
	}
	if n.Flaw == "" {
		s.file(n)
	}
}

// file indexes a well-formed record.
func (s *Space) file(n *Node) {
	s.hasNewTerms = s.hasNewTerms || n.ListsGrants || n.Successor != ID{}
	switch n.Kind {
	case Succession:
		s.terms = append(s.terms, n)
		s.fileCut(n, s.id)
	case Genesis, Device:
		if n.Kind == Genesis {
			s.terms = append(s.terms, n)
		}
		s.devices[n.key()] = append(s.devices[n.key()], n)
	case Group:
		s.groups = append(s.groups, n)
	case Setting:
		if !n.Raises() {
			s.settings = append(s.settings, n)
		}
	case Roster:
		s.rosters = append(s.rosters, n)
	case Policy:
		s.policies = append(s.policies, n)
	case Grant:
		if n.Level == Hold {
			s.holds = append(s.holds, n)
		}
		if n.isToScope() {
			s.toScopes = append(s.toScopes, n)
		} else {
			s.toPerson[n.Person] = append(s.toPerson[n.Person], n)
		}
	case Revoke:
		s.fileCut(n, n.Target)
	case Remove:
		s.fileCut(n, n.Person)
	case Retire:
		s.fileCut(n, n.key())
	}
}

func (s *Space) fileCut(n *Node, aim ID) {
	n.self.add(len(s.cuts))
	s.cuts = append(s.cuts, n)
	s.cutsAimedAt[aim] = append(s.cutsAimedAt[aim], n)
}

// key is the device key that a genesis, device or retire record is about.
func (n *Node) key() ID { return n.Chain[len(n.Chain)-1] }

func (n *Node) isToScope() bool { return n.ToScope != ID{} }

func (s *Space) isScope(id ID) bool {
	n := s.byID[id]
	return id == s.id || n != nil && n.Kind == Group
}

// within reports whether scope is top or lies below it.
func (s *Space) within(scope, top ID) bool {
	for scope != top {
		if scope == s.id {
			return false
		}
		scope = s.byID[scope].Scope
	}
	return true
}
