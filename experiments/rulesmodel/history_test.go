package rulesmodel

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Each person has three devices: the second is below the first, and the third beside it.
const (
	people     = 9
	devicesOf  = 3
	everyone   = set(1)<<people - 1
	allDevices = set(1)<<(people*devicesOf) - 1
	// reporters tend to own and write, and the others to host.
	reporters = set(1)<<4 - 1
)

func personOf(device int) int { return device / devicesOf }

func peopleOf(devices set) (found set) {
	for d := range devices.all() {
		found |= one(personOf(d))
	}
	return found
}

func passesThrough(chain, device int) bool {
	return chain == device || chain%devicesOf == 1 && chain-1 == device
}

var secrets, keys, notices = makeKeys()

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func makeKeys() (secrets []*identity.Recovery, keys []*identity.Device, notices []identity.Retirement) {
	for p := range byte(people) {
		secret := identity.RecoveryFromSeed([32]byte{1, p})
		first, seed := identity.DeviceFromSeed(secret, [32]byte{2, p}), [32]byte{3, p}
		second := must(identity.Accept(seed, must(first.Certify(identity.NewRequest(seed)))))
		secrets, keys = append(secrets, secret), append(keys, first, second, identity.DeviceFromSeed(secret, [32]byte{4, p}))
	}
	for d, key := range keys {
		notices = append(notices, must(secrets[personOf(d)].Retire(key.Chain())))
	}
	return secrets, keys, notices
}

func sorted[T ~[32]byte](s set, id func(int) T) (ids []T) {
	for i := range s.all() {
		ids = append(ids, id(i))
	}
	slices.SortFunc(ids, func(a, b T) int { return bytes.Compare(a[:], b[:]) })
	return ids
}

func personID(p int) identity.PersonID { return secrets[p].Person() }
func deviceID(d int) identity.DeviceID { return keys[d].ID() }

func (m *model) id(i int) (id authority.RecordID) {
	if i == none {
		return id
	}
	return m.records[i].encoded.ID()
}

// encode has the product write a record down. Signatures are true, and so are not checked again.
func (m *model) encode(r *record) (*authority.Record, error) {
	d := authority.Draft{
		Kind: r.kind, Seen: sorted(r.seen, m.id), DeviceRecord: m.id(r.device), Via: m.id(r.via), Scope: authority.ScopeID(m.id(r.scope)), Target: m.id(r.target),
		Level: r.level, CanShare: r.canShare, Relay: r.relay, Learner: r.learner, OverridesPast: r.overridesPast, Owners: sorted(r.owners, personID),
	}
	var signer authority.Signer
	if r.signer != none {
		signer = keys[r.signer]
	}
	if r.person != none {
		d.Person = personID(r.person)
	}
	if r.until {
		d.Until = 1
	}
	if r.relayed {
		d.Notice = &notices[r.chain]
	} else if r.chain != none {
		d.Chain = keys[r.chain].Chain()
	}
	if r.trustees != 0 {
		d.Trustees = authority.Quorum{People: sorted(r.trustees, personID), Need: r.need}
	}
	if r.kind != authority.KindGenesis {
		d.Space = authority.SpaceID(m.id(root))
	}
	switch list := sorted(r.list, m.id); r.kind {
	case authority.KindGenesis:
		d.Rules = uint64(1 + min(r.trustees, 1))
	case authority.KindGrant:
		d.Overrides = list
	case authority.KindPolicy:
		d.Policy = authority.Policy{Hosts: r.need, Replaceable: list}
	case authority.KindSuccession:
		d.Follows = list
		proposal := must(authority.ParseTrusted(d.Encode(signer)))
		for p := range r.approvals.all() {
			d.Approvals = append(d.Approvals, proposal.Approve(secrets[p]))
		}
		slices.SortFunc(d.Approvals, func(a, b authority.Approval) int { return bytes.Compare(a.By[:], b.By[:]) })
	default:
		d.Keep = list
	}
	if r.byHosts() {
		id := must(authority.IDOf(d.Encode(signer)))
		for h := range r.approvals.all() {
			d.HostApprovals = append(d.HostApprovals, authority.HostApproval{By: deviceID(h), Signature: keys[h].Sign("hosting", id[:])})
		}
		slices.SortFunc(d.HostApprovals, func(a, b authority.HostApproval) int { return bytes.Compare(a.By[:], b.By[:]) })
	}
	return authority.ParseTrusted(d.Encode(signer))
}

func (m *model) describe(r *record) string {
	var b strings.Builder
	b.WriteString(r.kind.String())
	for i, n := range []int{r.signer, r.chain} {
		if n != none {
			fmt.Fprintf(&b, " %s=p%d.%d", []string{"by", "chain"}[i], personOf(n), n%devicesOf)
		}
	}
	for i, n := range []int{r.via, r.scope, r.target, r.person} {
		if n != none {
			fmt.Fprintf(&b, " %s%d", []string{"via=", "scope=", "target=", "person=p"}[i], n)
		}
	}
	for i, s := range []set{r.seen, r.list, r.owners, r.trustees, r.approvals} {
		if s != 0 {
			fmt.Fprintf(&b, " %s=%v", []string{"seen", "list", "owners", "trustees", "approvals"}[i], slices.Collect(s.all()))
		}
	}
	for i, on := range []bool{r.level != 0, r.need != 0, r.canShare, r.relay, r.learner, r.until, r.overridesPast, r.relayed} {
		if on {
			b.WriteString(" " + []string{r.level.String(), fmt.Sprint("need=", r.need), "can_share", "relay", "learner", "until", "overrides_past", "relayed"}[i])
		}
	}
	return b.String()
}

func (m *model) String() string {
	var b strings.Builder
	for i, r := range m.records {
		fmt.Fprintf(&b, "%2d %s\n", i, m.describe(r))
	}
	return b.String() + fmt.Sprint("void: ", slices.Collect(m.void.all()))
}

// author makes up records: mostly ones that their past allows, by signers whom other records may have cut.
type author struct {
	*model
	rand *rand.Rand
}

func (a author) chance(percent int) bool { return a.rand.IntN(100) < percent }

func (a author) pick(s set) int {
	if s == 0 {
		return none
	}
	return slices.Collect(s.all())[a.rand.IntN(s.len())]
}

func (a author) some(s set, percent int) set {
	return s.where(func(int) bool { return a.chance(percent) })
}

// prefer picks from likely, and now and then from any.
func (a author) prefer(likely, others set) int {
	if likely == 0 || a.chance(8) {
		return a.pick(others)
	}
	return a.pick(likely)
}

func blank(kind authority.Kind) *record {
	return &record{kind: kind, signer: none, chain: none, device: none, via: none, scope: none, target: none, person: none}
}

func (a author) charter(r *record) {
	r.owners |= a.some(reporters, 25) | one(a.pick(reporters))
	if a.chance(25) {
		r.trustees = a.some(reporters, 40) | one(a.pick(reporters))
		r.need = 1 + a.rand.IntN(r.trustees.len())
	}
}

// start makes the genesis, and the product's graph of it.
func (a author) start() *authority.Graph {
	r := blank(authority.KindGenesis)
	r.signer, r.chain, r.owners = 0, 0, 1
	if a.chance(60) {
		a.charter(r)
	}
	r.encoded = must(a.encode(r))
	a.add(r)
	return must(authority.New(r.encoded))
}

// signed starts a record by a device of one of some people.
func (a author) signed(kind authority.Kind, past, by set) *record {
	r := blank(kind)
	enrolled := a.enrolments(past)
	r.device = a.prefer(enrolled.where(func(e int) bool { return by.has(personOf(a.records[e].chain)) }), enrolled)
	r.signer = a.records[r.device].chain
	return r
}

// member starts a record by anyone, mostly with a grant of theirs unless they are an owner.
func (a author) member(kind authority.Kind, past set) *record {
	r := a.signed(kind, past, []set{a.owners(past), reporters, everyone}[a.rand.IntN(3)])
	if a.owners(past).has(personOf(r.signer)) == a.chance(20) {
		r.via = a.pick(a.grants(past).where(func(g int) bool { return a.records[g].person == personOf(r.signer) }))
	}
	return r
}

func (a author) holds(past set) set {
	return a.grants(past).where(func(g int) bool { return a.records[g].level == authority.Hold })
}

func (a author) hold(r *record) *record {
	r.level, r.scope, r.person = authority.Hold, root, a.prefer(everyone&^reporters, everyone)
	r.learner = a.chance(12)
	r.relay = !r.learner && a.chance(5)
	return r
}

func (a author) motion(kind authority.Kind, past set) *record {
	hosts := a.holders(past, isHosts)
	r := a.signed(kind, past, peopleOf(hosts))
	r.approvals = a.some(hosts, 70) | a.some(a.devices(past), 5) | one(r.signer)
	return r
}

func (a author) enrolment(past set) *record {
	r := blank(authority.KindDevice)
	if r.target = a.pick(a.grants(past).where(func(g int) bool { return a.records[g].person != none })); r.target == none || a.chance(30) {
		r.target, r.chain = none, a.prefer(a.owners(past), reporters)*devicesOf+a.rand.IntN(devicesOf)
	} else {
		r.chain = a.records[r.target].person*devicesOf + a.rand.IntN(devicesOf)
	}
	return r
}

func (a author) grant(past, scopes set) *record {
	r := a.member(authority.KindGrant, past)
	r.scope, r.level, r.until = a.pick(scopes), authority.Read+authority.Level(a.rand.IntN(4)), a.chance(20)
	if a.chance(20) {
		r.target = a.pick(scopes)
		return r
	}
	r.person, r.canShare, r.overridesPast = a.prefer(reporters, everyone), a.chance(30), a.chance(20)
	if !r.overridesPast {
		r.list = a.some(a.of(past, authority.KindRemove).where(func(c int) bool { return a.records[c].person == r.person }), 60)
	}
	return r
}

func (a author) retire(past set) *record {
	r := blank(authority.KindRetire)
	r.chain, r.relayed = a.records[a.pick(a.enrolments(past))].chain, a.chance(40)
	if !r.relayed {
		r.signer, r.list = r.chain, a.some(a.grants(past), []int{0, 70, 100}[a.rand.IntN(3)])
	}
	return r
}

func (a author) succession(past set) *record {
	if twin := a.pick(a.of(a.everything(), authority.KindSuccession)); twin != none && a.chance(15) {
		r := *a.records[twin]
		r.approvals |= one(a.pick(everyone))
		return &r
	}
	r := blank(authority.KindSuccession)
	terms := a.terms(past)
	r.signer, r.list = a.pick(allDevices), terms.where(func(t int) bool { return !terms.any(func(u int) bool { return a.follows(u, t) }) })
	if a.chance(25) {
		r.list = one(a.pick(terms))
	}
	r.approvals = a.some(reporters, 85) | one(a.pick(reporters))
	a.charter(r)
	return r
}

func (a author) anything(past set) *record {
	scopes := a.of(past, authority.KindGenesis, authority.KindGroup)
	var r *record
	switch n := a.rand.IntN(100); {
	case n < 8:
		return a.enrolment(past)
	case n < 12:
		r = a.member(authority.KindGroup, past)
		r.scope = a.pick(scopes)
	case n < 28:
		return a.grant(past, scopes)
	case n < 33:
		return a.hold(a.signed(authority.KindGrant, past, a.owners(past)))
	case n < 50:
		return a.hold(a.motion(authority.KindGrant, past))
	case n < 59 && a.holds(past) != 0:
		r = a.motion(authority.KindRevoke, past)
		r.target = a.prefer(a.holds(past), a.grants(past))
	case n < 70 && a.grants(past) != 0:
		r = a.member(authority.KindRevoke, past)
		r.target, r.list = a.pick(a.grants(past)), a.some(a.grants(past), 20)
	case n < 78:
		r = a.member(authority.KindRemove, past)
		r.scope, r.person, r.list = a.prefer(one(root), scopes), a.pick(everyone), a.some(a.grants(past), 20)
		if a.chance(20) {
			r.person = personOf(r.signer)
		}
	case n < 85:
		return a.retire(past)
	case n < 93:
		return a.succession(past)
	default:
		return a.newPolicy(past)
	}
	return r
}

func (a author) newPolicy(past set) *record {
	r := a.signed(authority.KindPolicy, past, a.owners(past))
	if a.chance(85) {
		r.need, r.list = 1+a.rand.IntN(3), a.some(a.holds(past), 80)
	}
	return r
}

// next returns a record that may or may not be well formed. Histories start with hosts and a policy.
func (a author) next() *record {
	past, n := a.everything(), len(a.records)
	last := a.records[n-1]
	var r *record
	switch {
	case last.kind == authority.KindGrant && last.person != none && a.chance(85):
		past = a.withPast(one(n - 1))
		r = blank(authority.KindDevice)
		r.target, r.chain = n-1, last.person*devicesOf
	case last.kind == authority.KindSuccession && a.chance(70):
		past = a.withPast(one(n - 1))
		r = blank(authority.KindDevice)
		r.chain = a.pick(last.owners) * devicesOf
	case n < 6 && a.chance(80):
		r = a.hold(a.signed(authority.KindGrant, past, 1))
	case n < 9 && a.policy(past) == nil && a.chance(80):
		r = a.newPolicy(past)
	default:
		if a.chance(45) {
			head, another := one(a.pick(past)), one(a.pick(past))
			past = a.withPast(head | another)
		}
		r = a.anything(past)
	}
	return a.after(past, r)
}

// after gives a record its past, unless it is a copy of another.
func (a author) after(past set, r *record) *record {
	if r.past == 0 {
		r.term, r.past = len(a.records), past
		r.seen = past.where(func(i int) bool { return !past.any(func(j int) bool { return a.records[j].past.has(i) }) })
	}
	return r
}
