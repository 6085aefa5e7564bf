package confined

import (
	"context"
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru/v2"
)

// moved has the answers of [Moves], and none of the texts.
var moved, _ = lru.New[[sha256.Size]byte, bool](maxVerdicts)

// Moves is [merge.Moves]. Failing all else, something has moved.
func Moves(ctx context.Context, name string, base, text []byte) bool {
	key := keyOf(name, base, text, nil)
	answer, known := moved.Get(key)
	if !known {
		var err error
		if answer, err = movesJob.ask(ctx, texts{Name: name, Base: base, A: text}); err != nil {
			return true
		}
		moved.Add(key, answer)
	}
	return answer
}
