package peer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/testnet"
)

func TestWriteJustAfterAGrantFindsItsDocument(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana := testnet.Device(t, "ana", host)
	space := newSpace(t, ana, "desk", host)
	story := ana.Write("desk:story", "first", client.Saved)
	for i := range 100 { // These are newer, so they arrive before it.
		ana.Write(fmt.Sprint("desk:filler", i), strings.Repeat("x", 50_000), client.Pending)
	}
	ana.Write("desk:last", "", client.Saved)
	for i := range 3 {
		writer := testnet.Device(t, fmt.Sprint("writer", i), host)
		befriend(t, writer, ana)
		wrote := make(chan client.Written, 1)
		go func() {
			defer close(wrote)
			for ; t.Context().Err() == nil; time.Sleep(100 * time.Microsecond) {
				written, err := writer.Put(t.Context(), client.Doc{Scope: space.Space, Path: "story"}, strings.NewReader("second"), local)
				if code := client.CodeOf(err); code != client.CodeNotFound && code != client.CodeForbidden {
					wrote <- written
					return
				}
			}
		}()
		must(ana.Grant(t.Context(), client.GrantRequest{Who: writer.Self.Card, Scope: "desk", Level: client.Write}))(t)
		if got := <-wrote; got.Resource != story.Resource {
			t.Fatalf("the write went to the document %q, and the path belongs to %s", got.Resource, story.Resource)
		}
		for _, doc := range must(ana.List(t.Context(), "desk", client.ListOptions{}))(t) {
			if strings.Contains(doc.Path, "conflict") {
				t.Fatalf("there is a second document, %s", doc.Path)
			}
		}
		writer.Stop()
	}
}
