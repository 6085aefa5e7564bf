package peer

import (
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func FuzzTicket(f *testing.F) {
	f.Add(codec.Marshal(ticket{Expires: 1 << 31, Seeds: []LinkHost{{Address: "127.0.0.1:7000"}}}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		text := codec.Armor(ticketPrefix, raw)
		parsed, err := parseTicket("Hello (" + text + "). Bye")
		if err != nil {
			return
		}
		if _, err := parsed.expiry().MarshalJSON(); err != nil || parsed.String() != text {
			t.Fatalf("%s reads as %s, %v", text, parsed, err)
		}
	})
}

func FuzzWelcome(f *testing.F) {
	var seed [32]byte
	request := identity.NewRequest(seed)
	f.Add(codec.Marshal(welcome{Certificate: identity.RecoveryFromSeed(seed).Certify(request), Name: "reporter"}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if device, _, err := readWelcome(seed, raw); err == nil && device.ID() != request.Device {
			t.Fatal("the answer made another device")
		}
	})
}

func TestProxyIsNeverLookedUp(t *testing.T) {
	for given, want := range map[string]string{
		"127.0.0.1:9050":               "socks5://127.0.0.1:9050",
		"LocalHost:9050":               "socks5://127.0.0.1:9050",
		"socks5h://me:pw@[::1]:9050":   "socks5h://me:pw@[::1]:9050",
		"proxy.invalid:9050":           "",
		"127.0.0.1":                    "",
		"http://127.0.0.1:8080":        "",
		"socks5://127.0.0.1@name:9050": "",
	} {
		if got, err := numericProxy(given); got != want || (err == nil) != (want != "") {
			t.Errorf("%s gives %q, %v", given, got, err)
		}
	}
}
