package election

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/slow"
)

// The model runs the real Election through every order of a few calls, deliveries, restarts and lost disks.
// Any message may be late, overtaken or lost. Each call is for a list of its own.

// bounds are how many hosts there are, and how often each thing may happen.
type bounds struct{ hosts, calls, restarts, wipes int }

// flaw leaves one of the rules out, to show that the search would notice.
type flaw uint8

const (
	sound flaw = iota
	provenByAChoosingHost
	countsWhileChoosing
	provenAtOnce
	pledgeNotKept
	inheritsOnAnyDisk
)

type modelHost struct {
	election Election
	proven   bool
	// wants is the list of its latest call.
	wants int
}

type letter struct {
	from, to int
	message  Message
}

func (l letter) bytes() []byte {
	m := l.message
	return append([]byte{byte(l.from), byte(l.to), byte(m.Step), byte(m.Round), byte(m.SignedIn), bit(m.Proven)}, listName(m.Hosts))
}

type world struct {
	left  bounds
	flaw  flaw
	hosts []modelHost
	post  []letter
	// decided has a bit for each list that has become a roster. Its maker may have told the new hosts alone, and then lost it.
	decided uint8
}

func key(i int) identity.DeviceID { return identity.DeviceID{byte(i)} }

func listName(hosts []identity.DeviceID) byte {
	if len(hosts) == 0 {
		return 0
	}
	return hosts[0][0]
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// seat is one host of a world.
type seat struct {
	w *world
	i int
}

func (s seat) Proven() bool                                  { return s.w.hosts[s.i].proven }
func (s seat) Wanted() []identity.DeviceID                   { return []identity.DeviceID{key(s.w.hosts[s.i].wants)} }
func (seat) AskedFor([]identity.DeviceID) bool               { return true }
func (seat) Keep(Pledge) bool                                { return true }
func (seat) Sign(uint64, []identity.DeviceID) (sig [64]byte) { return sig }
func (s seat) Send(to identity.DeviceID, m Message) {
	s.w.post = append(s.w.post, letter{s.i, int(to[0]), m})
}

func (w *world) start(i int, kept Pledge) {
	var voters []identity.DeviceID
	for j := range w.hosts {
		voters = append(voters, key(j))
	}
	if w.flaw == pledgeNotKept {
		kept = Pledge{}
	}
	w.hosts[i] = modelHost{election: New(key(i), authority.RosterID{1}, voters, kept), proven: w.flaw == provenAtOnce}
	w.post = slices.DeleteFunc(w.post, func(l letter) bool { return l.to == i })
}

// kill restarts a host on a machine that stays up. It inherits its proof if its disk has all that it had.
func (w *world) kill(i int, kept Pledge) {
	was := w.hosts[i]
	w.start(i, kept)
	w.hosts[i].proven = w.hosts[i].proven || was.proven && (kept.After == was.election.After() || w.flaw == inheritsOnAnyDisk)
}

func (w *world) call(i, list int) {
	w.hosts[i].wants = list
	w.hosts[i].election.Call(seat{w, i})
	w.noteResult(i)
}

func (w *world) deliver(at int) {
	l := w.post[at]
	w.post = slices.Delete(w.post, at, at+1)
	w.hosts[l.to].election.Receive(seat{w, l.to}, key(l.from), l.message)
	w.noteResult(l.to)
}

func (w *world) noteResult(i int) {
	if result, ok := w.hosts[i].election.Decided(); ok {
		w.decided |= 1 << listName(result.Hosts)
	}
}

// mayProve reports whether a host's fellows would prove it: half of the hosts that are proven themselves, or all the others.
func (w *world) mayProve(i int) bool {
	others, proven := 0, 0
	for j, h := range w.hosts {
		if j != i && (!h.election.Choosing() || w.flaw == provenByAChoosingHost) {
			others, proven = others+1, proven+int(bit(h.proven))
		}
	}
	return 2*proven >= len(w.hosts) || others == len(w.hosts)-1
}

func (w world) copy() *world {
	w.hosts, w.post = slices.Clone(w.hosts), slices.Clone(w.post)
	return &w
}

func (w *world) successors() (next []*world) {
	then := func(possible bool, act func(*world)) {
		if possible {
			after := w.copy()
			act(after)
			next = append(next, after)
		}
	}
	for at := range w.post {
		then(true, func(w *world) { w.deliver(at) })
	}
	for i, h := range w.hosts {
		then(w.left.calls > 0, func(w *world) { w.call(i, w.left.calls); w.left.calls-- })
		then(w.left.restarts > 0, func(w *world) { w.start(i, h.election.pledge); w.left.restarts-- })
		then(w.left.restarts > 0, func(w *world) { w.kill(i, h.election.pledge); w.left.restarts-- })
		then(w.left.wipes > 0, func(w *world) { w.kill(i, Pledge{}); w.left.wipes-- })
		then(!h.proven && w.mayProve(i), func(w *world) { w.hosts[i].proven = true })
	}
	return next
}

func (w *world) fingerprint() [16]byte {
	b := []byte{byte(w.left.calls), byte(w.left.restarts), byte(w.left.wipes), w.decided}
	for _, h := range w.hosts {
		e, p, r := h.election, h.election.pledge, h.election.own
		var promisers, unchecked, signers byte
		for _, id := range r.unchecked {
			unchecked |= 1 << id[0]
		}
		for _, id := range r.promisers {
			promisers |= 1 << id[0]
		}
		for _, a := range r.approvals {
			signers |= 1 << a.By[0]
		}
		b = append(b, bit(h.proven), byte(h.wants), byte(e.highest), byte(p.Promised), byte(p.SignedIn), listName(p.Hosts),
			byte(r.number), byte(r.signedIn), listName(r.hosts), byte(r.proven), bit(r.closed), promisers, unchecked, signers)
	}
	var letters [][]byte
	for _, l := range w.post {
		letters = append(letters, l.bytes())
	}
	slices.SortFunc(letters, bytes.Compare)
	sum := sha256.Sum256(append(b, bytes.Join(letters, nil)...))
	return [16]byte(sum[:])
}

// finishes reports whether one host gets a roster once the faults have ended. Its first call may only learn of a later round.
func (w *world) finishes() (after *world, ok bool) {
	const freshList = 7
	after = w.copy()
	after.post = nil
	for range 2 {
		for after.call(0, freshList); len(after.post) > 0; {
			after.deliver(0)
		}
		if _, ok = after.hosts[0].election.Decided(); ok {
			break
		}
	}
	return after, ok
}

func (w *world) fault() string {
	counting := 0
	for _, h := range w.hosts {
		counting += int(bit(h.proven && (!h.election.Choosing() || w.flaw == countsWhileChoosing)))
	}
	switch after, finishes := w.finishes(); {
	case w.decided != 0 && 2*counting > len(w.hosts):
		return "most of the old hosts still count"
	case after.decided&(after.decided-1) != 0:
		return "two lists are decided"
	case !finishes:
		return "no roster can be had"
	}
	return ""
}

// search returns how many states it saw, and the first fault.
func search(b bounds, f flaw) (states int, fault string) {
	first := &world{left: b, flaw: f, hosts: make([]modelHost, b.hosts)}
	for i := range first.hosts {
		first.start(i, Pledge{})
		first.hosts[i].proven = true
	}
	seen := map[[16]byte]bool{}
	for stack := []*world{first}; len(stack) > 0 && fault == ""; {
		w := stack[len(stack)-1]
		stack, fault = stack[:len(stack)-1], w.fault()
		for _, next := range w.successors() {
			if id := next.fingerprint(); !seen[id] {
				seen[id], stack = true, append(stack, next)
			}
		}
	}
	return len(seen), fault
}

func searchAll(t *testing.T, all ...bounds) {
	t.Helper()
	for _, b := range all {
		t.Run(strings.Trim(fmt.Sprintf("%+v", b), "{}"), func(t *testing.T) {
			t.Parallel()
			states, fault := search(b, sound)
			if t.Log(states, "states"); fault != "" {
				t.Error(fault)
			}
		})
	}
}

func TestEveryOrderEndsInOneRoster(t *testing.T) {
	searchAll(t, bounds{2, 2, 1, 1}, bounds{3, 2, 0, 1}, bounds{3, 1, 2, 1}, bounds{4, 1, 1, 1})
}

func TestEveryOrderOfMoreFaultsEndsInOneRoster(t *testing.T) {
	slow.Test(t)
	searchAll(t, bounds{2, 3, 2, 1}, bounds{3, 2, 1, 1}, bounds{4, 2, 0, 0}, bounds{5, 1, 1, 1})
}

func TestTheSearchFindsEachRuleThatIsLeftOut(t *testing.T) {
	for f, b := range map[flaw]bounds{
		provenByAChoosingHost: {3, 1, 0, 1},
		countsWhileChoosing:   {3, 1, 0, 0},
		provenAtOnce:          {3, 1, 0, 1},
		pledgeNotKept:         {3, 1, 2, 0},
		inheritsOnAnyDisk:     {3, 1, 0, 1},
	} {
		if _, fault := search(b, f); fault == "" {
			t.Errorf("flaw %d does no harm", f)
		}
	}
}

func TestOneHostCannotUseUpTheRounds(t *testing.T) {
	w := &world{hosts: make([]modelHost, 3), flaw: provenAtOnce}
	for i := range w.hosts {
		w.start(i, Pledge{})
	}
	for to := range 2 {
		w.hosts[to].election.Receive(seat{w, to}, key(2), Message{Step: Call, After: authority.RosterID{1}, Round: 1<<64 - 2})
	}
	if _, finishes := w.finishes(); !finishes {
		t.Error("no roster can be had")
	}
}
