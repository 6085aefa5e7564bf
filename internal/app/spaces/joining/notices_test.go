package joining

import (
	"testing"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func FuzzGrantNotice(f *testing.F) {
	f.Add(codec.Marshal(grantNotice{Link: links.Link{Space: authority.SpaceID{1}, Hosts: []links.Host{{Key: identity.DeviceID{2}, Address: "host.example:7420"}}}, FromName: "Ana", SpaceName: "red\x1b[31m"}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		notice, err := parseGrantNotice(payload)
		if err != nil {
			return
		}
		for _, r := range notice.FromName + notice.SpaceName {
			if input.IsInvisible(r) {
				t.Fatalf("a name holds %q", r)
			}
		}
	})
}
