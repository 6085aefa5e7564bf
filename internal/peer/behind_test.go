package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAPeerThatIsBehindDoesNotDenyWhatIsNamedByID(t *testing.T) {
	testnet.Virtual(t, testAPeerThatIsBehindDoesNotDenyWhatIsNamedByID)
}

func testAPeerThatIsBehindDoesNotDenyWhatIsNamedByID(t *testing.T) {
	d := newDesk(t)
	d.admit(client.Write)
	d.ben.Stop()
	edit, other := d.ana.Write("desk:story", "third", client.Saved), d.ana.Write("desk:other", "new", client.Saved)
	d.ana.Stop()
	d.host.Stop()
	d.ben.Start()

	for _, q := range []struct {
		doc     client.Doc
		version string
	}{
		{testnet.Doc("desk:story"), edit.Version},
		{testnet.Doc("desk:story"), edit.Version[:12]},
		{testnet.Doc("desk:other"), other.Version},
		{client.Doc{Scope: "desk", Resource: edit.Resource}, edit.Version},
		{client.Doc{Scope: "desk", Resource: other.Resource}, other.Version},
		{client.Doc{Scope: "desk", Resource: other.Resource}, ""},
	} {
		if _, err := d.ben.ReadAll(t.Context(), q.doc, q.version); client.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("%+v: got %v, want unavailable", q, err)
		}
	}
	_, err := d.ben.Put(t.Context(), testnet.Doc("desk:story"), strings.NewReader("fourth"), client.WriteOptions{Base: edit.Version, Wait: client.Local})
	wantCode(t, err, client.CodeUnavailable)

	d.host.Start()
	d.ben.AwaitText("desk:other", "new")
	d.ben.AwaitStatus("to be in sync", func(s client.Status) bool { return s.Spaces[0].State == client.InSync })
	_, err = d.ben.ReadAll(t.Context(), testnet.Doc("desk:story"), strings.Repeat("ab", 32))
	wantCode(t, err, client.CodeNotFound)
}

func TestAPutDuringASlowCatchUpMakesNoSecondDocument(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.admit(client.Write)
	d.ben.Stop()
	other := d.ana.Write("desk:other", "first", client.Saved)
	for range 20 { // These are newer, so they arrive before it.
		d.ana.Write("desk:story", string(noise(4000)), client.Saved)
	}
	time.AfterFunc(slowStart, d.network.Throttle(8000))
	d.ben.Start()
	written, err := d.ben.Put(t.Context(), testnet.Doc("desk:other"), strings.NewReader("second"), local)
	if client.CodeOf(err) != client.CodeUnavailable && (err != nil || written.Resource != other.Resource) {
		t.Errorf("the write went to the document %q, and the path belongs to %s: %v", written.Resource, other.Resource, err)
	}
}
