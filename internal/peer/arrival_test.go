package peer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// The first answer after a start must be right: nothing here retries.
func TestOldOrEmptyStoreCatchesUpBeforeItAnswers(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana, ben, cam := testnet.Device(t, "ana", host), testnet.Device(t, "ben", host), testnet.Device(t, "cam", host)
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Read)
	for i, lose := range []func(){ben.Stop, func() { ben.Wipe() }, func() { ben.Wipe("spaces.json") }} {
		ana.Share(cam, "desk", client.Read)
		ben.AwaitStatus("to be listed at its home peer", func(s client.Status) bool { return s.Attached })
		testnet.Eventually(t, "ben to hear of the grant", func() error {
			if answer, err := ben.Can(t.Context(), cam.Self.Card, client.Read, "desk"); err != nil || !answer.Allowed {
				return fmt.Errorf("%+v: %w", answer, err)
			}
			return nil
		})
		lose()
		text := fmt.Sprint("draft ", i)
		must(ana.Revoke(t.Context(), client.RevokeRequest{Who: cam.Self.Card, Scope: "desk"}))(t)
		ana.Write("desk:story", text, client.Replicated)
		ben.Start()
		if got := must(ben.ReadAll(t.Context(), testnet.Doc("desk:story"), ""))(t); string(got) != text {
			t.Errorf("case %d: it read %q", i, got)
		}
		if must(ben.Can(t.Context(), cam.Self.Card, client.Read, "desk"))(t).Allowed {
			t.Errorf("case %d: it still allows the person who was removed", i)
		}
	}
}

func TestWriteJustAfterAGrantFindsItsDocument(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana := testnet.Device(t, "ana", host)
	space := newSpace(t, ana, "desk", host)
	story := ana.Write("desk:story", "first", client.Saved)
	for i := range 100 { // These are newer, so they arrive before it.
		ana.Write(fmt.Sprint("desk:filler", i), string(noise(50_000)), client.Pending)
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

// The device is in the space already, so it has no first comparison to wait for.
func TestReadJustAfterAGrantFindsItsDocument(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "ana", host), testnet.Device(t, "ben", host)
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Read)
	for i := range 3 {
		group := must(ana.CreateGroup(t.Context(), fmt.Sprint("desk/inquiry", i)))(t).Scope
		ana.Write(group+":story", "first", client.Saved)
		for i := range 100 { // These are newer, so they arrive before it.
			ana.Write(fmt.Sprint(group, ":filler", i), string(noise(50_000)), client.Pending)
		}
		ana.Write(group+":last", "", client.Saved)
		listed := make(chan int, 1)
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(100 * time.Microsecond) {
				if docs, err := ben.List(t.Context(), group, client.ListOptions{}); err == nil {
					listed <- len(docs)
					return
				}
			}
		}()
		must(ana.Grant(t.Context(), client.GrantRequest{Who: ben.Self.Card, Scope: group, Level: client.Read}))(t)
		if got := <-listed; got != 102 {
			t.Fatalf("its first listing has %d documents of 102", got)
		}
	}
}
