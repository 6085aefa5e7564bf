package links

import (
	"reflect"
	"testing"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func exampleLink() Link {
	return Link{
		Space:  authority.SpaceID{1},
		Hosts:  []Host{{Key: identity.DeviceID{2}, Address: "host.example:7420"}, {Key: identity.DeviceID{3}}},
		Member: &Member{identity.PersonID{4}, identity.DeviceID{5}, []string{"[2001:db8::1]:9"}},
	}
}

func TestALinkSurvivesMail(t *testing.T) {
	text := exampleLink().String()
	got, err := Parse("  > \"" + text[:40] + "\r\n> " + text[40:] + "\"\n")
	if err != nil || !reflect.DeepEqual(got, exampleLink()) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, err := Parse(text[:len(text)-3]); client.CodeOf(err) != client.CodeInvalid {
		t.Fatalf("a link that was cut short: %v", err)
	}
}

func TestALinkCannotNameJustAnyAddress(t *testing.T) {
	for _, address := range []string{"169.254.0.1:80", "[fe80::1]:80", "[::ffff:169.254.0.1]:80", "0.0.0.0:1", "224.0.0.1:1", "host", "host:0", ":1", "a\x1b[m:1"} {
		link := exampleLink()
		link.Hosts[0].Address = address
		if _, err := Parse(link.String()); err == nil {
			t.Errorf("%q was accepted", address)
		}
	}
}

func FuzzLink(f *testing.F) {
	f.Add(codec.Marshal(exampleLink()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		link, err := Unmarshal(raw)
		if err != nil {
			return
		}
		if again, err := Parse(link.String()); err != nil || string(codec.Marshal(again)) != string(raw) {
			t.Fatalf("%x came back as %+v, %v", raw, again, err)
		}
	})
}
