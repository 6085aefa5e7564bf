package input

import (
	"cmp"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

// Quorum makes trustees of the people on some cards. A need of 0 is more than half of them.
func Quorum(cards []identity.Card, need int) (q authority.Quorum, err error) {
	for _, card := range cards {
		q.People = append(q.People, card.Person)
	}
	switch q.People = codec.SortIDs(q.People); {
	case len(q.People) < len(cards):
		return q, schema.Errorf(schema.CodeInvalid, "one person is named twice as a trustee")
	case len(cards) > authority.MaxTrustees:
		return q, schema.Errorf(schema.CodeTooLarge, "a space has at most %d trustees", authority.MaxTrustees)
	case need < 0 || need > len(cards):
		return q, schema.Errorf(schema.CodeInvalid, "%d of %d trustees can never agree", need, len(cards)).WithHint("ask for no more than you name, and for at least one")
	case len(cards) > 0:
		q.Need = cmp.Or(need, len(cards)/2+1)
	}
	return q, nil
}
