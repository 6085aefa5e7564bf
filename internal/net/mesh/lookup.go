package mesh

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harborline/internal/identity"
)

// ErrNotFound reports a person whose home peers have no card for them.
var ErrNotFound = errors.New("no card has been published for that person")

// LookupCard returns a person's current card, merged from two of their home peers so that one cannot
// hide a retirement. The peers do not learn who asked.
func (m *Mesh) LookupCard(ctx context.Context, person identity.PersonID) (identity.Card, error) {
	return m.lookupCard(ctx, person, false)
}

// LookupAddressee is LookupCard for a person who is about to be sent a notice, which can then use the same connections.
func (m *Mesh) LookupAddressee(ctx context.Context, person identity.PersonID) (identity.Card, error) {
	return m.lookupCard(ctx, person, true)
}

func (m *Mesh) lookupCard(ctx context.Context, person identity.PersonID, linger bool) (identity.Card, error) {
	m.awaitDirectory(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found []identity.Card
	_, err := canvass[*identity.Card]{
		peers: m.directory.view().window(person),
		width: homeCount, // so that one that is frozen costs nothing
		try: func(ctx context.Context, home Seed) (*identity.Card, error) {
			card, err := m.askCard(ctx, home, person, linger)
			if card != nil { // a second opinion is not worth a long wait
				time.AfterFunc(m.timing.hedge, cancel)
			}
			return card, err
		},
		enough: func(answers []*identity.Card) bool {
			found = found[:0]
			for _, card := range answers {
				if card != nil {
					found = append(found, *card)
				}
			}
			return len(found) >= 2 || len(answers) >= homeCount
		},
	}.run(ctx, m.timing.hedge)
	switch {
	case err != nil:
		return identity.Card{}, fmt.Errorf("look up a card: %w", err)
	case len(found) == 0:
		return identity.Card{}, ErrNotFound
	}
	return mergeCards(person, found...), nil
}

// askCard returns nil if the peer has no card for the person.
func (m *Mesh) askCard(ctx context.Context, home Seed, person identity.PersonID, linger bool) (*identity.Card, error) {
	c, err := m.dialAnonymous(ctx, home)
	if err != nil {
		return nil, err
	}
	r, err := m.over(c)(ctx, &request{Card: &person})
	if linger && err == nil && ctx.Err() == nil {
		m.outbox.lingering.keep(&m.tasks, &errand{c, person}, m.timing.attempt)
	} else {
		c.Close()
	}
	if errors.Is(err, errAbsent) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	card, err := identity.UnmarshalCard(r.Card)
	if err != nil || card.Person != person {
		return nil, errProtocol
	}
	return &card, nil
}
