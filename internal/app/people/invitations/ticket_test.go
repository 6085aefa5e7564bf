package invitations

import (
	"testing"

	"harborline/internal/app/local/links"
	"harborline/internal/base/codec"
)

func FuzzTicket(f *testing.F) {
	f.Add(codec.Marshal(ticket{Expires: 1 << 31, Seeds: []links.Host{{Address: "127.0.0.1:7000"}}}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		text := codec.Armor(ticketPrefix, raw)
		parsed, err := ParseTicket("Hello (" + text + "). Bye")
		if err != nil {
			return
		}
		if _, err := parsed.Expiry().MarshalJSON(); err != nil || parsed.String() != text {
			t.Fatalf("%s reads as %s, %v", text, parsed, err)
		}
	})
}
