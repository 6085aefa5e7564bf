package wire

import (
	"errors"
	"testing"

	"harborline/internal/identity"
	"harborline/internal/net/release"
)

func TestOnlyNeighbouringReleasesConnect(t *testing.T) {
	line := []release.Info{{Reads: 1, Writes: 1, Rules: 5, Version: "1.0"}, {Reads: 2, Writes: 1, Rules: 6, Version: "1.1"}, {Reads: 3, Writes: 2, Rules: 6, Version: "1.2"}}
	for i, dialler := range line {
		for j, listener := range line {
			heard := make(chan release.Info, 1)
			mismatch := func(_ identity.DeviceID, _ string, theirs release.Info) { heard <- theirs }
			a, b := endpoint(t, Config{Release: dialler}), endpoint(t, Config{Release: listener, OnMismatch: mismatch})
			c, err := a.Dial(t.Context(), serve(t, b, func(c *Conn) { heard <- c.Release() }), Sync, b.id())
			if apart := max(i-j, j-i) > 1; apart != errors.Is(err, ErrVersion) || !apart && (err != nil || c.Release() != listener) {
				t.Fatalf("%s dialled %s: %v", dialler.Version, listener.Version, err)
			}
			if got := <-heard; got != dialler {
				t.Errorf("%s took %s for %+v", listener.Version, dialler.Version, got)
			}
			if err == nil {
				c.Close()
			}
		}
	}
}

func TestAnAnonymousDialNamesNoVersion(t *testing.T) {
	a, b, heard := endpoint(t, Config{}), endpoint(t, Config{}), make(chan release.Info, 1)
	c, err := a.DialAnonymously(t.Context(), serve(t, b, func(c *Conn) { heard <- c.Release() }), b.id())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if got := <-heard; got.Version != "" || got.Reads != release.Reads {
		t.Errorf("it said %+v", got)
	}
}
