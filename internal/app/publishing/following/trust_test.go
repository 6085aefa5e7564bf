package following

import (
	"testing"

	"harborline/internal/app/publishing/readpublic"
	"harborline/internal/content/document"
	"harborline/internal/identity"
)

func version(serial byte, deleted bool) offer {
	manifest := &document.Manifest{Meta: document.Meta{Deleted: deleted}}
	return offer{edition: &readpublic.Edition{Publication: document.Publication{Manifest: manifest, Serial: document.Serial(serial), Digest: [32]byte{serial}}}}
}

func TestATextNeedsMostHostsAndAWithdrawalOne(t *testing.T) {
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
		if got := append(trust{}.agreed(c.offers), offer{})[0]; got.edition != c.want.edition {
			t.Errorf("%s: it takes %+v", name, got.edition)
		}
	}
}

func TestMostOfALinksHostsOverruleWhatARemovedAdminSigned(t *testing.T) {
	const first, second, withdrawal, falseText, falseWithdrawal = 1, 2, 3, 8, 9
	// A round has the version that each host offers, or zero. The link names the first three.
	type round struct {
		offered [5]byte
		held    document.Serial
	}
	all := func(version byte) round { return round{[5]byte{version, version, version}, document.Serial(version)} }
	for name, rounds := range map[string][]round{
		"one host has a false withdrawal":   {all(first), {[5]byte{falseWithdrawal, first, first}, first}},
		"it was alone in reach for a while": {all(first), {[5]byte{falseWithdrawal}, falseWithdrawal}, {[5]byte{falseWithdrawal, first, first}, first}, all(second)},
		"a false text blocks no withdrawal": {all(first), {[5]byte{falseText}, falseText}, {[5]byte{falseText, withdrawal, withdrawal}, withdrawal}},
		"a confirmed withdrawal is taken":   {all(first), {[5]byte{withdrawal, 0, first}, withdrawal}, {[5]byte{0, 0, first}, withdrawal}},
		"what was certain is never undone":  {all(first), all(withdrawal), {[5]byte{first, first, first}, withdrawal}},
		"not by way of a false text either": {all(second), {[5]byte{falseText}, falseText}, {[5]byte{0, first, first}, falseText}},
		"found hosts hide no withdrawal":    {all(first), {[5]byte{withdrawal, 0, 0, first, first}, withdrawal}},
		"found hosts turn no clock back":    {{[5]byte{second}, second}, {[5]byte{0, 0, first, first, first}, second}},
	} {
		held := trust{Named: []identity.DeviceID{{0}, {1}, {2}}}
		for i, r := range rounds {
			var offers []offer
			for host, serial := range r.offered {
				if serial != 0 {
					o := version(serial, serial == withdrawal || serial == falseWithdrawal)
					o.host = identity.DeviceID{byte(host)}
					offers = append(offers, o)
				}
			}
			if same := held.agreed(offers); same != nil {
				if next, ok := held.after(same); ok {
					held = next
				}
			}
			if held.Serial != r.held {
				t.Errorf("%s: after round %d it holds version %d", name, i, held.Serial)
			}
		}
	}
}

func TestAnUnsignedWithdrawalNeedsMostOfALinksHosts(t *testing.T) {
	before := trust{Named: []identity.DeviceID{{1}, {2}, {3}}, Serial: 1}
	from := func(hosts ...byte) (offers []offer) {
		for _, host := range hosts {
			o := version(9, true)
			o.host, o.edition.Unsigned = identity.DeviceID{host}, true
			offers = append(offers, o)
		}
		return offers
	}
	if len(before.agreed(from(1, 4, 5))) > 0 {
		t.Error("one named host and two strangers suffice")
	}
	if after, ok := before.after(before.agreed(from(1, 2))); !ok || !after.equal(before) {
		t.Errorf("two named hosts leave %+v, %t", after, ok)
	}
}
