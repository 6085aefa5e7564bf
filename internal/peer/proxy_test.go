package peer

import (
	"testing"
)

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
