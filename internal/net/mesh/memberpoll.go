package mesh

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
)

// A keeper does not know the spaces that a suspension is for. So their home peer takes it to every community peer,
// and adds up what each says of its own spaces. Nobody is told a space, a count of spaces, or which peer said what.

// Exposure is what a suspended person still has in the spaces that some peers host.
type Exposure uint8

// The ways in which access can be left.
const (
	// Unconfirmed is a space where the suspension has yet to be brought in or confirmed.
	Unconfirmed Exposure = 1 << iota
	// Owning is a space that the person owns, and that has other people.
	Owning
	// Unfollowed is one that does not follow the list.
	Unfollowed
	// Regranted is one where someone has let the person in again.
	Regranted
	// Trusted is one that has the person as a trustee.
	Trusted
	// Unheard is a member's device that serves the person where no host reports, and has yet to say that it has stopped.
	Unheard
)

// IsSettled reports whether there is nothing left to wait for.
func (e Exposure) IsSettled() bool { return e&(Unconfirmed|Unheard) == 0 }

// Tally is the outcome of a poll.
type Tally struct {
	_ struct{} `cbor:",toarray"`
	// Answered of the directory's Peers have the list, and have reported.
	Peers, Answered int
	Exposure        Exposure
}

// pollQuery is about a person's suspension, or without a person about the network's health.
type pollQuery struct {
	_      struct{} `cbor:",toarray"`
	Person identity.PersonID
	Number uint64
	// key travels as [custodyQuery.Key].
	key memberlist.ServedKey
	// Nonce tells a keeper's poll from their earlier ones. Each further Round of it asks only the peers that have yet to confirm.
	Nonce, Round uint64
}

// pollKey gives each of a keeper's devices one poll at a time about each person.
type pollKey struct {
	keeper identity.DeviceID
	person identity.PersonID
}

// poll is one round. Its answer and confirmed are set before done is closed.
type poll struct {
	query  pollQuery
	began  time.Time
	answer membersAnswer
	// confirmed has what each peer said that had nothing unconfirmed, in this round or an earlier one.
	confirmed map[identity.DeviceID]Exposure
	done      chan struct{}
}

const (
	// pollLasts is how long a home peer keeps a round that has ended.
	pollLasts = time.Minute
	// A link carries one request at a time. So a poll holds it for only this part of a hedge, and then leaves it free for twice as long.
	pollShare = 8
)

// passOn takes charters and suspensions that a device has brought to every community peer. Gossip would do so too, but slowly in a partition.
func (ms *members) passOn(list memberlist.ID, entries [][]byte) {
	m := ms.mesh
	m.tasks.start(func(ctx context.Context) {
		surveyAtOnce(m.activePeers(), func(peer Seed) (*membersAnswer, error) {
			return askAboutMembers(ctx, m.pool.to(peer), &membersQuery{List: list, Put: entries})
		})
	})
}

// poll starts a keeper's round unless it is under way, and returns an empty answer if it does not end soon. The keeper then asks again.
func (ms *members) poll(ctx context.Context, keeper identity.DeviceID, q pollQuery) *membersAnswer {
	ms.mu.Lock()
	maps.DeleteFunc(ms.polls, func(_ pollKey, p *poll) bool { return p.isDone() && time.Since(p.began) > pollLasts })
	key := pollKey{keeper, q.Person}
	p := ms.polls[key]
	if p == nil || p.query != q && p.isDone() {
		last := p
		p = &poll{query: q, began: time.Now(), confirmed: map[identity.DeviceID]Exposure{}, done: make(chan struct{})}
		if last != nil && last.query.Nonce == q.Nonce && last.query.Number == q.Number {
			maps.Copy(p.confirmed, last.confirmed)
		}
		ms.polls[key] = p
		ms.mesh.tasks.start(func(ctx context.Context) {
			if health := ms.mesh.config.NetworkHealth; q.Person == (identity.PersonID{}) && health != nil {
				p.answer.Health = health(ctx)
			} else {
				p.answer.Tally = new(ms.askPeers(ctx, q, p.confirmed))
			}
			close(p.done)
		})
	}
	ms.mu.Unlock()
	select {
	case <-p.done:
		if p.query == q {
			return &p.answer
		}
	case <-time.After(ms.mesh.timing.hedge / pollShare):
	case <-ctx.Done():
	}
	return &membersAnswer{}
}

func (p *poll) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// askPeers asks every community peer that has not confirmed yet, and adds those that now do.
func (ms *members) askPeers(ctx context.Context, q pollQuery, confirmed map[identity.DeviceID]Exposure) Tally {
	m, query := ms.mesh, &membersQuery{Report: &q, custody: &custodyQuery{Key: q.key}}
	ms.with(func(l *memberlist.List) {
		if query.List = l.ID(); l.Suspensions(q.Person) > 0 {
			query.Put = [][]byte{l.LastSuspension(q.Person).Bytes()}
		}
	})
	var total Tally
	var open []Entry
	for _, peer := range m.Directory() {
		if peer.Expelled { // One that is only written off may be cut off together with its spaces' people, and serve on.
			continue
		}
		total.Peers++
		if left, has := confirmed[peer.Key]; has {
			total.Answered, total.Exposure = total.Answered+1, total.Exposure|left
		} else {
			open = append(open, peer)
		}
	}
	for peer, a := range surveyAtOnce(open, func(peer Seed) (*membersAnswer, error) { return askAboutMembers(ctx, m.pool.to(peer), query) }) {
		if a.Tally == nil {
			continue
		}
		if total.Answered, total.Exposure = total.Answered+1, total.Exposure|a.Tally.Exposure; a.Tally.Exposure.IsSettled() {
			confirmed[peer] = a.Tally.Exposure
		}
	}
	return total
}

// report speaks only of a suspension that counts here, so nobody learns of the spaces of a person who is not suspended.
func (ms *members) report(q pollQuery) Tally {
	var list memberlist.ID
	var number uint64
	ms.with(func(l *memberlist.List) { list, number = l.ID(), l.Suspensions(q.Person) })
	if number == 0 || number < q.Number {
		return Tally{Exposure: Unconfirmed}
	}
	left := ms.mesh.custody.exposure(q)
	if ms.mesh.config.Exposure != nil {
		left |= ms.mesh.config.Exposure(list, q.Person, number)
	}
	return Tally{Exposure: left}
}

// SuspensionPoll returns a function that has this keeper's home peer take a person's last suspension to every community peer, and returns what they say.
// Each later call asks only those that have yet to confirm it.
func (m *Mesh) SuspensionPoll(person identity.PersonID, key memberlist.ServedKey) func(context.Context) (Tally, error) {
	q := pollQuery{Person: person, key: key, Nonce: rand.Uint64()}
	return func(ctx context.Context) (Tally, error) {
		m.members.with(func(l *memberlist.List) { q.Number = l.Suspensions(person) })
		q.Round++
		a, err := m.awaitPoll(ctx, q)
		if err != nil || a.Tally == nil {
			return Tally{}, cmp.Or(err, errProtocol)
		}
		return *a.Tally, nil
	}
}

// PollHealth returns what this keeper's home peer says of the network: see [Config.NetworkHealth].
func (m *Mesh) PollHealth(ctx context.Context) ([]byte, error) {
	a, err := m.awaitPoll(ctx, pollQuery{Nonce: rand.Uint64()})
	if err != nil {
		return nil, err
	}
	return a.Health, nil
}

func (m *Mesh) awaitPoll(ctx context.Context, q pollQuery) (*membersAnswer, error) {
	for {
		if a, err := m.askHome(ctx, &membersQuery{Poll: &q, custody: &custodyQuery{Key: q.key}}); err != nil || a.Tally != nil || a.Health != nil {
			return a, err
		} else if err := await.Sleep(ctx, 2*m.timing.hedge/pollShare); err != nil {
			return nil, err
		}
	}
}
