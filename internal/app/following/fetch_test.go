package following

import (
	"testing"

	"harborline/internal/app/follow"
	"harborline/internal/content/document"
)

func TestATextNeedsMostHostsAndAWithdrawalOne(t *testing.T) {
	version := func(serial byte, deleted bool) offer {
		manifest := &document.Manifest{Meta: document.Meta{Deleted: deleted}}
		return offer{edition: &follow.Edition{Publication: document.Publication{Manifest: manifest, Serial: document.Serial(serial), Digest: [32]byte{serial}}}}
	}
	forged, withdrawal, update, first := version(9, false), version(3, true), version(2, false), version(1, false)
	for name, c := range map[string]struct {
		offers []offer
		want   offer
	}{
		"one host has a removed admin's text": {[]offer{forged, first, first}, first},
		"and the others differ":               {[]offer{forged, update, first}, offer{}},
		"one of two hosts has it":             {[]offer{forged, first}, offer{}},
		"one host is behind":                  {[]offer{update, update, first}, update},
		"one host has a withdrawal":           {[]offer{withdrawal, first, first}, withdrawal},
		"one host hides a withdrawal":         {[]offer{forged, withdrawal}, withdrawal},
		"there is one host":                   {[]offer{first}, first},
	} {
		if got := append(agreed(c.offers), offer{})[0]; got.edition != c.want.edition {
			t.Errorf("%s: it takes %+v", name, got.edition)
		}
	}
}
