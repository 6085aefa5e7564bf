package copylink

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// outcomeTopic, with a link's key, holds its [Outcome].
const outcomeTopic = "copy-missed/"

// Outcome is what has come of a link. It is noted beside that, so it also reaches those who cannot read the original.
type Outcome struct {
	// Crossed is when a device found that the text had missed a colleague's redaction, in Unix seconds.
	Crossed int64 `cbor:"1,keyasint,omitzero"`
	// Mended is set once a removed writer's late work has been taken out, and Withdrawn once a publication has been taken down.
	Mended    bool `cbor:"2,keyasint,omitzero"`
	Withdrawn bool `cbor:"3,keyasint,omitzero"`
}

// With returns all that either says.
func (o Outcome) With(other Outcome) Outcome {
	return Outcome{max(o.Crossed, other.Crossed), o.Mended || other.Mended, o.Withdrawn || other.Withdrawn}
}

// CrossedWithin reports whether a missed redaction was found lately.
func (o Outcome) CrossedWithin(d time.Duration) bool {
	return o.Crossed != 0 && time.Since(time.Unix(o.Crossed, 0)).Abs() <= d
}

// OutcomeOf returns the link whose outcome a note holds, if it holds one.
func OutcomeOf(about string) (Key, bool) {
	id, is := strings.CutPrefix(about, outcomeTopic)
	raw, err := hex.DecodeString(id)
	if !is || err != nil || len(raw) != len(Key{}) {
		return Key{}, false
	}
	return Key(raw), true
}

// WithOutcome returns the links of a scope that have one.
func WithOutcome(v *vault.Vault, in vault.Scope) (keys []Key) {
	for _, about := range v.Topics(in, outcomeTopic) {
		if key, is := OutcomeOf(about); is {
			keys = append(keys, key)
		}
	}
	return keys
}

func (n Noted) outcomeTopic() string { return fmt.Sprintf("%s%x", outcomeTopic, n.Key()) }

// Outcome returns all that devices have noted, and those devices. Anyone's word will do for a warning, and only a writer's for a repair.
func (n Noted) Outcome(v *vault.Vault) (all Outcome, by []identity.DeviceID, _ error) {
	notes, err := v.Notes(n.In, n.outcomeTopic())
	for _, note := range notes {
		var o Outcome
		if codec.Unmarshal(note.Value, &o) == nil {
			o.Mended = o.Mended && v.NotedWith(n.In, note, authority.Write)
			all, by = all.With(o), append(by, note.Author)
		}
	}
	return all, by, err
}

// Record adds to a link's outcome.
func (n Noted) Record(v *vault.Vault, news Outcome) error {
	old, _, err := n.Outcome(v)
	if err == nil && old.With(news) != old {
		_, err = v.SetNote(n.In, n.outcomeTopic(), codec.Marshal(old.With(news)))
	}
	return err
}
