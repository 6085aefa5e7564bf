package authority

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
)

// story is a space built from a text diagram. The head of testdata/stories.txtar
// explains the notation.
type story struct {
	t        testing.TB
	g        *Graph
	ids      map[string]RecordID
	people   map[string]bool
	devices  map[string]bool
	rejected [][]byte
}

func tell(t testing.TB, diagram string) *story {
	t.Helper()
	s := &story{t: t, ids: map[string]RecordID{}, people: map[string]bool{}, devices: map[string]bool{}}
	s.then(diagram)
	return s
}

func (s *story) then(diagram string) {
	s.t.Helper()
	for line := range strings.Lines(diagram) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		switch {
		case len(words) == 0:
		case words[0] == "owners":
			s.start(words[1:])
		case words[0] == "?":
			s.expect(line, words[1:])
		default:
			s.write(line, strings.TrimSuffix(words[0], ":"), words[1], words[2], words[3:])
		}
	}
}

func (s *story) start(owners []string) {
	var ids []identity.PersonID
	for _, name := range owners {
		ids = append(ids, s.person(name))
	}
	genesis := must(Genesis(s.device(owners[0]), ids, seed("space")))
	s.g, s.ids["/"], s.ids["public"] = must(New(genesis)), genesis.ID(), RecordID(genesis.Space().Public())
}

func (s *story) person(name string) identity.PersonID {
	s.people[name] = true
	return who(name)
}

func (s *story) crowd(names string) (ids []identity.PersonID) {
	for name := range strings.SplitSeq(names, ",") {
		ids = append(ids, s.person(name))
	}
	return ids
}

func (s *story) device(name string) *identity.Device {
	s.devices[name] = true
	return dev(name)
}

func (s *story) id(label string) RecordID {
	s.t.Helper()
	id, ok := s.ids[label]
	if !ok {
		s.t.Fatalf("no record is labelled %q", label)
	}
	return id
}

func (s *story) scope(label string) ScopeID { return ScopeID(s.id(label)) }

func (s *story) list(labels string) (ids []RecordID) {
	for label := range strings.SplitSeq(labels, ",") {
		ids = append(ids, s.id(label))
	}
	return ids
}

func (s *story) add(records ...*Record) {
	s.t.Helper()
	for _, r := range records {
		if err := s.g.Add(r); err != nil {
			s.t.Fatalf("add %s: %v", r.Kind(), err)
		}
	}
}

// enrol returns a device's record, and first writes it if its person has a claim.
// The record has seen nothing but that claim, so it hides no cut in a past.
func (s *story) enrol(name string) RecordID {
	chain := s.device(name).Chain()
	if e := s.g.enrolmentOf(chain); e != nil {
		return s.g.At(int(e.records[0])).ID()
	}
	d := Draft{Kind: KindDevice, Space: s.g.Space(), Chain: chain}
	if grants := s.g.GrantsTo(Audience{Person: chain.Person()}); len(grants) > 0 {
		d.Target = grants[0].ID
	} else if p := s.g.people[chain.Person()]; p != nil && len(p.seats) > 0 && p.seats[0].term.index > 0 {
		d.Seen = s.g.idsAt(p.seats[0].term.records[:1])
	}
	if r := must(d.Sign(nil)); s.g.Add(r) == nil {
		return r.ID()
	}
	return s.id("/")
}

func (s *story) write(line, label, signerName, verb string, args []string) {
	s.t.Helper()
	d := Draft{Space: s.g.Space()}
	signer := s.signer(signerName)
	if verb != "retire" && verb != "enrol" && verb != "succeed" {
		d.DeviceRecord = s.enrol(signerName)
	}
	d.Seen = s.g.Heads()
	options := s.fill(&d, label, verb, args)
	for pair := range slices.Chunk(options, 2) {
		s.option(&d, pair[0], pair[1], args[0])
	}
	for i, approval := range d.Approvals {
		unapproved := d
		unapproved.Approvals = nil
		if proposal, err := unapproved.Sign(signer); err == nil {
			d.Approvals[i] = proposal.Approve(recovery(s.names().Person(approval.By)))
		}
	}
	if len(d.HostApprovals) > 0 {
		motion := d
		motion.HostApprovals = nil
		id := must(IDOf(motion.Encode(signer)))
		for i, approval := range d.HostApprovals {
			d.HostApprovals[i].Signature = dev(s.deviceName(approval.By)).Sign(hostingDomain, id[:])
		}
	}
	raw := d.Encode(signer)
	r, err := Parse(raw)
	if err == nil {
		err = s.g.Add(r)
	}
	switch {
	case label == "!" && errors.Is(err, ErrMalformed):
		s.rejected = append(s.rejected, raw)
	case label == "!" || err != nil:
		s.t.Fatalf("%s: got %v", strings.TrimSpace(line), err)
	default:
		s.ids[label] = r.ID()
		if verb == "grant" && r.Target() == none {
			s.enrol(args[0])
		}
	}
}

// listKeptBy returns a new copy of the list of members whose one keeper has a name.
func listKeptBy(name string) *memberlist.List {
	first := memberlist.Statement{Kind: memberlist.Charter, Under: seed(name), Keepers: []identity.PersonID{who(name)}}
	return must(memberlist.New(must(memberlist.Sign(first, dev(name)))))
}

func (s *story) signer(name string) Signer {
	if person, ok := strings.CutSuffix(name, "'s-key"); ok {
		return recovery(person)
	}
	if name == "anyone" {
		return nil
	}
	return s.device(name)
}

// fill reads a verb's fixed arguments and returns the rest.
func (s *story) fill(d *Draft, label, verb string, args []string) []string {
	switch verb {
	case "group":
		d.Kind, d.Scope, d.Nonce = KindGroup, s.scope(args[0]), seed(label)
	case "grant":
		level, canShare := strings.CutSuffix(args[1], "+")
		if d.Learner = level == "learner"; d.Learner {
			level = "hold"
		}
		d.Kind, d.Level, d.CanShare, d.Scope = KindGrant, must(ParseLevel(level)), canShare, s.scope(args[2])
		if group, ok := strings.CutPrefix(args[0], "@"); ok {
			d.Target = s.id(group)
		} else {
			d.Person = s.person(args[0])
		}
		return args[3:]
	case "revoke":
		d.Kind, d.Target = KindRevoke, s.id(args[0])
	case "remove":
		d.Kind, d.Person, d.Scope = KindRemove, s.person(args[0]), s.scope(args[1])
		return args[2:]
	case "follow":
		if d.Kind = KindFollow; args[0] != "nothing" {
			d.Basis = new(listKeptBy(args[0]).ID())[:]
		}
	case "suspend":
		list := listKeptBy(args[2])
		for range must(strconv.Atoi(args[1])) {
			must(list.Add(must(list.Suspend(who(args[0]), dev(args[2])))))
		}
		d.Kind, d.Person, d.Scope, d.Basis = KindRemove, s.person(args[0]), s.scope("/"), list.Prove(who(args[0]))
		return args[3:]
	case "retire":
		d.Kind, d.Chain = KindRetire, s.device(args[0]).Chain()
	case "enrol":
		d.Kind, d.Chain = KindDevice, s.device(args[0]).Chain()
	case "policy":
		d.Kind, d.Policy.Hosts = KindPolicy, must(strconv.Atoi(args[0]))
	case "succeed":
		d.Kind, d.Owners = KindSuccession, s.crowd(args[0])
	default:
		s.t.Fatalf("unknown verb %q", verb)
	}
	return args[1:]
}

func (s *story) option(d *Draft, name, value, subject string) {
	switch name {
	case "via":
		d.Via = s.id(value)
	case "on":
		d.Target = s.id(value)
	case "after":
		d.Seen = s.list(value)
	case "keep":
		d.Keep = s.list(value)
	case "overrides":
		d.Overrides = s.list(value)
	case "follows":
		d.Follows = s.list(value)
	case "by":
		for _, person := range s.crowd(value) {
			d.Approvals = append(d.Approvals, Approval{By: person})
		}
	case "replace":
		d.Policy.Replaceable = s.list(value)
	case "hosts":
		for name := range strings.SplitSeq(value, ",") {
			d.HostApprovals = append(d.HostApprovals, HostApproval{By: s.device(name).ID()})
		}
	case "trustees":
		need, names, _ := strings.Cut(value, ":")
		d.Trustees = Quorum{s.crowd(names), must(strconv.Atoi(need))}
	case "team":
		d.Basis = new(seed(value))[:]
	case "lifts":
		d.Lifts = must(strconv.ParseUint(value, 10, 64))
	case "agent":
		d.Notice, d.Chain = new(must(recovery(subject).Retire(d.Chain, dev(value).ID()))), identity.Chain{}
	default:
		s.t.Fatalf("unknown option %q", name)
	}
}

func (s *story) expect(line string, words []string) {
	s.t.Helper()
	var ok bool
	switch verb, rest := words[0], words[1:]; verb {
	case "live", "dead":
		ok = !slices.ContainsFunc(rest, func(label string) bool { return s.g.Live(s.id(label)) != (verb == "live") })
	case "member", "former", "stranger":
		ok = !slices.ContainsFunc(rest, func(name string) bool { return s.g.Membership(s.device(name).ID()).String() != verb })
	case "hosts":
		ok = len(s.g.Hosts()) == len(rest) && !slices.ContainsFunc(rest, func(name string) bool { return !s.g.IsHost(dev(name).ID()) })
	case "policy":
		ok = strconv.Itoa(s.g.Policy().Hosts) == rest[0]
	case "follows":
		ok = rest[0] == "nothing" && s.g.Following() == memberlist.ID{} || s.g.Following() == listKeptBy(rest[0]).ID()
	case "removal":
		ok = slices.Equal(s.g.Removal(dev(rest[0]).ID()), unpack[RecordID](pack(s.list(rest[1]))))
	case "clean", "unclean":
		ok = s.g.Clean(s.scope(rest[0]), s.list(rest[1])) == (verb == "clean")
	default:
		ok = s.g.DeviceLevel(s.device(verb).ID(), s.scope(rest[1])).String() == rest[0]
	}
	if !ok {
		s.t.Errorf("false: %s", strings.TrimSpace(line))
	}
}

func (s *story) names() Names {
	return Names{
		Person: func(id identity.PersonID) string {
			return nameWhere(s.people, func(name string) bool { return who(name) == id })
		},
		Scope: func(id ScopeID) string { return s.label(RecordID(id)) },
	}
}

func (s *story) deviceName(id identity.DeviceID) string {
	return nameWhere(s.devices, func(name string) bool { return dev(name).ID() == id })
}

func (s *story) label(id RecordID) string {
	return nameWhere(s.ids, func(label string) bool { return s.ids[label] == id })
}

func nameWhere[V any](names map[string]V, fits func(string) bool) (found string) {
	for name := range names {
		if fits(name) {
			found = name
		}
	}
	return cmp.Or(found, "?")
}

func stories(t testing.TB) []txtar.File {
	archive, err := txtar.ParseFile("testdata/stories.txtar")
	if err != nil {
		t.Fatal(err)
	}
	return archive.Files
}

func recordsOf(g *Graph) (records []*Record) {
	for i := range g.Len() {
		records = append(records, g.At(i))
	}
	return records
}

// deliver adds records as they come, retrying those whose past is missing, and
// calls each after every addition.
func deliver(g *Graph, records []*Record, each func(*Record)) error {
	for waiting := slices.Clone(records); len(waiting) > 0; {
		before := len(waiting)
		var failure error
		waiting = slices.DeleteFunc(waiting, func(r *Record) bool {
			err := g.Add(r)
			if err == nil && each != nil {
				each(r)
			}
			if errors.Is(err, ErrMalformed) {
				failure = err
			}
			return !errors.Is(err, ErrMissingPast)
		})
		if failure == nil && len(waiting) == before {
			failure = ErrMissingPast
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}

func shuffled[T any](items []T, seed uint64) []T {
	items = slices.Clone(items)
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// Each story checks its own expectations as it is told. Its records must then
// give the oracle's answers in other orders too.
func TestStories(t *testing.T) {
	for _, file := range stories(t) {
		t.Run(file.Name, func(t *testing.T) {
			t.Parallel()
			s := tell(t, string(file.Data))
			h := history{records: recordsOf(s.g), n: newNaive(s.g.At(0)), devices: slices.Sorted(maps.Keys(s.devices))}
			for _, r := range h.records {
				h.n.records[r.ID()] = r
			}
			for order := range uint64(4) {
				h.compare(t, h.replay(t, order, nil))
			}
		})
	}
}
