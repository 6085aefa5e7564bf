package vault

import (
	"context"
	"time"

	"harborline/internal/content/document"
)

// A withdrawal that is only of some versions must say so itself, since a note could arrive after it. Hosts and followers
// refuse a flag that they do not know, so it is dated to the last nanosecond of its second. To them it is a withdrawal like any other.
const sparingNanos = int(time.Second - 1)

// WithdrawSparing is [Vault.Remove] for a public document, by a version of which [Entry.Spares] is true.
func (v *Vault) WithdrawSparing(ctx context.Context, public Doc) (Entry, error) {
	return v.overAllHeads(ctx, public.Scope, public.Resource, func(e *edit) (document.Written, error) {
		e.meta.Time = time.Unix(e.meta.Time.Unix(), int64(sparingNanos))
		return e.remove()
	})
}

// Spares reports whether a public version is a withdrawal that may not be meant for an update which it had not seen.
func (e Entry) Spares() bool {
	return e.Deleted && e.Serial != 0 && e.Time.Nanosecond() == sparingNanos
}
