package authority

import (
	"iter"
	"slices"

	"harborline/internal/identity"
)

// Under a policy, most of a space's hosts may together grant hold and revoke it. One of them signs
// the record, and it carries the approvals of them all.

const (
	hostingDomain = "hosting"
	// MinApprovals is the fewest hosts that can make a record, so that no host alone chooses who sees the records.
	MinApprovals = 2
)

var errNeverHeld = malformed("a record by the hosts is signed by someone who has been granted hold")

// HostApproval is a host's consent to one [Motion].
type HostApproval struct {
	By        identity.DeviceID
	Signature [signatureSize]byte
}

// motionFields are the rareFields of a record that the hosts made.
type motionFields struct {
	// id is the record's ID without its approvals.
	id        RecordID
	approvals []HostApproval
}

// ByHosts reports whether a record is a grant or a revoke that rests on the hosts' approvals.
func (r *Record) ByHosts() bool {
	return r.fields&hasApprovals != 0 && (r.kind == KindGrant || r.kind == KindRevoke)
}

// ApprovingHosts returns the devices that have approved a record that is ByHosts, in order.
func (r *Record) ApprovingHosts() []identity.DeviceID { return approvers(r.motion().approvals) }

func approvers(approvals []HostApproval) (hosts []identity.DeviceID) {
	for _, a := range approvals {
		hosts = append(hosts, a.By)
	}
	return hosts
}

func (r *Record) motion() motionFields {
	if !r.ByHosts() {
		return motionFields{}
	}
	return *r.rare.motion
}

func unpackHostApprovals(packed []byte) (list []HostApproval, _ error) {
	approvals, err := unpackApprovals(packed)
	for _, a := range approvals {
		list = append(list, HostApproval{identity.DeviceID(a.By), a.Signature})
	}
	return list, err
}

func (r *Record) decodeMotion(rare rawRareFields) (*motionFields, error) {
	approvals, err := unpackHostApprovals(rare.approvals)
	if err != nil {
		return nil, err
	}
	m := &motionFields{approvals: approvals}
	bare := slices.Concat([]byte{r.raw[0] - 1}, r.raw[1:rare.approvalsAt.start], r.raw[rare.approvalsAt.end:]) // The first byte counts the fields.
	m.id, err = IDOf(bare)
	return m, err
}

func (m motionFields) verified() bool {
	return !slices.ContainsFunc(m.approvals, func(a HostApproval) bool { return !a.approves(m.id) })
}

func (a HostApproval) approves(motion RecordID) bool {
	return identity.Verify(a.By, hostingDomain, motion[:], a.Signature)
}

// checkMotion is the part of rule 15 that needs no other record.
func (r *Record) checkMotion() error {
	switch {
	case r.has(fieldVia) || r.kind == KindGrant && r.level != Hold || r.kind == KindRevoke && r.list().len() > 0:
		return malformed("the hosts only grant hold and revoke it, with no via and keeping nothing")
	case !slices.Contains(r.ApprovingHosts(), r.Signer()):
		return malformed("its signer must be among those who approve it")
	}
	return nil
}

// moves reports whether r is by the hosts, and its past has a hold grant to its signer, live or not.
func (g *Graph) moves(r *Record, signer *enrolment) bool {
	if !r.ByHosts() {
		return false
	}
	past := g.knownTo(r)
	return slices.ContainsFunc(signer.person.grants, func(x *grant) bool { return x.level == Hold && past.has(x.at) })
}

// backersOf returns the grants by which the approvers of r are hosts in its past,
// or nil if r is unfounded (rule 15). target is what it revokes, if anything.
func (g *Graph) backersOf(r *Record, target *grant) (backers []*grant) {
	past, approvers := g.knownTo(r), r.ApprovingHosts()
	if !g.policyIn(past).allows(target) {
		return nil
	}
	// People are counted, since a host can enrol as many devices as it likes.
	hosting, approving := map[*person]bool{}, map[*person]bool{}
	roster := lastOf(g.lineIn(past))
	for _, e := range g.holderDevices() {
		if roster.lists(e) {
			hosting[e.person] = true
		} else if roster != nil {
			continue
		}
		for _, x := range e.person.grants {
			if x.makesHost() && x.record != r && past.has(x.at) && !g.deadIn(x, past) && e.liveIn(past) {
				if hosting[e.person] = true; slices.Contains(approvers, e.chain.Device()) {
					approving[e.person], backers = true, append(backers, x)
				}
			}
		}
	}
	if len(approving) < MinApprovals || 2*len(approving) <= len(hosting) {
		return nil
	}
	return backers
}

// dismissalsOf yields the cuts that kill the backers of a record, but for a host's own resignation. Otherwise
// any one host could sign a resignation with an old past, and so undo all that it had ever approved.
func (g *Graph) dismissalsOf(backers []*grant, r *Record) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		for _, x := range backers {
			for c := range g.killersFor(x, r) {
				if !c.resigns(x) && !yield(c) {
					return
				}
			}
		}
	}
}

// resigns reports whether c, which kills x, is the own doing of the person whom x is to.
func (c *cut) resigns(x *grant) bool {
	return c.signer != nil && c.signer.person == x.to && !c.record.ByHosts()
}

// Withdrawals returns the records that take away what a record by the hosts rests on, and that neither have seen it nor are in its past:
// an approver's resignation, the retire of its device, and the end of the policy. No rule acts on them, since an approver could
// sign one with an old past. They make the record late, and the votes decide.
func (g *Graph) Withdrawals(r *Record) (ids []RecordID) {
	backers := g.foundation(r)
	if backers == nil {
		return nil
	}
	past, target := g.knownTo(r), lookup[grant](g, r.Target())
	own, held := g.positions[r.id]
	consider := func(record *Record, at position) {
		if !past.has(at) && (!held || !g.pastOf(at).has(own)) && !slices.Contains(ids, record.id) {
			ids = append(ids, record.id)
		}
	}
	for _, x := range backers {
		for c := range g.killers(x) {
			if c.resigns(x) {
				consider(c.record, c.at)
			}
		}
	}
	for _, approver := range r.ApprovingHosts() {
		for _, e := range g.enrolmentsOf(approver) {
			for c := range e.retires {
				consider(c.record, c.at)
			}
		}
	}
	for c := range g.lapsesOf(g.policyIn(past)) {
		consider(c.record, c.at)
	}
	for _, p := range g.policies {
		if !p.allows(target) && !g.everything().hasAny(g.lapsesOf(p)) {
			consider(p.record, p.at)
		}
	}
	return ids
}

// foundation returns the backers of a record, which need not be held. It returns nil unless that is by the hosts, and founded.
func (g *Graph) foundation(r *Record) []*grant {
	if !r.ByHosts() {
		return nil
	}
	switch c, x := lookup[cut](g, r.id), lookup[grant](g, r.id); {
	case c != nil:
		return c.backers
	case x != nil:
		return g.appointed[x].backers
	}
	if _, err := g.parentsOf(r, g.linksOf(r), nil); err != nil {
		return nil
	}
	return g.backersOf(r, lookup[grant](g, r.Target()))
}

// founded reports whether x is an owner's grant, or one that enough hosts approved (rule 15).
func (g *Graph) founded(x *grant) bool { return !x.record.ByHosts() || g.appointed[x].backers != nil }

// annulled reports whether x is a founded grant by the hosts that is void. Its holder may have begun to work, so it is a former member.
func (g *Graph) annulled(x *grant) bool {
	return g.IsVoid(x.record.id) && g.foundation(x.record) != nil
}

// addAppointment settles a new grant by the hosts against rules 15 and 16, and reports whether they doom it.
func (g *Graph) addAppointment(x *grant) (doomed bool) {
	a := &appointment{grant: x, backers: g.backersOf(x.record, nil)}
	if g.appointed[x] = a; a.backers == nil || g.IsVoid(x.record.id) {
		a.ends = []*cut{{record: x.record, at: x.at}} // It is its own cut, so no past has it live.
		return true
	}
	g.appointments = append(g.appointments, a)
	for c := range g.dismissalsOf(a.backers, x.record) { // None has seen it.
		if !slices.Contains(a.ends, c) {
			a.ends = append(a.ends, c)
		}
	}
	return len(a.ends) > 0
}

// appointment is a grant by the hosts.
type appointment struct {
	*grant
	backers []*grant
	// ends are the cuts that touch it by rule 16.
	ends []*cut
}

// undermine applies a new cut to the appointments that it has not seen, earliest first (rule 16).
func (g *Graph) undermine(c *cut) {
	if len(g.appointments) == 0 {
		return
	}
	past := g.pastOf(c.at)
	for _, a := range g.appointments {
		if past.has(a.at) {
			continue
		}
		for dismissal := range g.dismissalsOf(a.backers, a.record) {
			if dismissal == c {
				a.ends = append(a.ends, c)
				g.killSubtree(c, a.grant)
				break
			}
		}
	}
}

// Motion is a grant or a revoke that a host asks the others to approve. It lacks its approvals and its signature.
type Motion struct{ *Record }

// ParseMotion reads a motion's Bytes.
func ParseMotion(raw []byte) (Motion, error) {
	if len(raw) > maxMotionSize {
		return Motion{}, malformed("a motion has at most %d bytes", maxMotionSize)
	}
	r, err := decode(raw, verifying)
	if err == nil && (r.kind != KindGrant && r.kind != KindRevoke || r.ByHosts()) {
		err = malformed("a motion is a grant or a revoke with no approvals")
	}
	return Motion{r}, err
}

// proposer stands in for the device that will sign a motion.
type proposer identity.DeviceID

func (p proposer) SigningKey() identity.DeviceID { return identity.DeviceID(p) }

func (proposer) Sign(string, []byte) (none [signatureSize]byte) { return none }

// MoveGrant returns a motion to make a person a host, or a learner.
func (g *Graph) MoveGrant(host *identity.Device, to identity.PersonID, learner bool) (Motion, error) {
	d, _, err := g.draft(KindGrant, host)
	if err != nil {
		return Motion{}, err
	}
	d.Scope, d.Person, d.Level, d.Learner = g.space.Root(), to, Hold, learner
	return ParseMotion(d.Encode(proposer(host.ID())))
}

// MoveRevoke returns a motion to revoke one live grant of a host or a learner. A host's vote goes last.
func (g *Graph) MoveRevoke(host *identity.Device, of identity.DeviceID) (Motion, error) {
	d, _, err := g.draft(KindRevoke, host)
	if err != nil {
		return Motion{}, err
	}
	var target *grant
	for _, e := range g.enrolmentsOf(of) {
		for _, x := range e.person.grants {
			if x.live() && x.level == Hold && !x.record.Relay() && (target == nil || !x.makesHost()) {
				target = x
			}
		}
	}
	if d.Target = target.id(); target == nil {
		return Motion{}, forbidden("that peer is neither a host nor a learner")
	}
	return ParseMotion(d.Encode(proposer(host.ID())))
}

// Approve returns a host's approval of the motion.
func (m Motion) Approve(host *identity.Device) HostApproval {
	return HostApproval{host.ID(), host.Sign(hostingDomain, m.id[:])}
}

// ApprovedBy reports whether a is a true approval of the motion.
func (m Motion) ApprovedBy(a HostApproval) bool { return a.approves(m.id) }

// Carry returns the record for a motion that its proposer made with this package.
func (m Motion) Carry(host *identity.Device, approvals []HostApproval) (*Record, error) {
	return Draft{
		Kind: m.kind, Space: m.Space(), Seen: m.Seen(), DeviceRecord: m.DeviceRecord(), Scope: m.Scope(), Person: m.Person(),
		Target: m.Target(), Level: m.level, Learner: m.Learner(), HostApprovals: approvals,
	}.Sign(host)
}

// KnowsOfHosts reports whether all of a motion's past is held, and has every hold grant, every end of one, every policy and the roster.
func (g *Graph) KnowsOfHosts(m Motion) bool {
	parents, err := g.parentsOf(m.Record, g.linksOf(m.Record), nil)
	if err != nil {
		return false
	}
	past := g.pastOf(parents...)
	unseen := func(x *grant) bool { return x.level == Hold && (!past.has(x.at) || g.deadIn(x, past) == x.live()) }
	last := lastOf(g.rosters.line)
	return (last == nil || last.in(past)) && !slices.ContainsFunc(g.holders, func(p *person) bool { return slices.ContainsFunc(p.grants, unseen) }) &&
		!slices.ContainsFunc(g.policies, func(p *policy) bool { return !past.has(p.at) })
}
