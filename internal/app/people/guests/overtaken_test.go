package guests_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

const (
	original = "paper:story.md"
	bare     = "One.\n\nThe end.\n"
	withOne  = "One.\n\nThe crane fell.\n\nThe end.\n"
	withTwo  = "One.\n\nA storm came.\n\nThe crane fell.\n\nThe end.\n"
)

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// heldShare is a share that is tended only by the test, until release is called.
type heldShare struct {
	host, editor, gus *testnet.Peer
	his               string
	ours, theirs      locate.Document
	release           func()
}

func newHeldShare(t *testing.T) heldShare {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	s := heldShare{host: hosts[0], editor: testnet.Device(t, "editor", hosts...), gus: testnet.Device(t, "gus", hosts...)}
	must(s.editor.CreateSpace(ctx, client.SpaceRequest{Name: "paper"}))(t)
	s.editor.Write(original, bare, client.Saved)
	must(s.editor.AddContact(ctx, "gus", s.gus.Self.Card))(t)
	shared := must(s.editor.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(original), Who: "gus", Level: client.Write}))(t)
	must(s.gus.Join(ctx, shared.Link))(t)
	s.his = shared.Group + ":story.md"
	s.gus.AwaitText(s.his, bare)
	s.ours = must(s.editor.Running.Documents.Finder.Find(testnet.Doc(original)))(t)
	s.theirs = must(s.editor.Running.Documents.Finder.Find(testnet.Doc(s.his)))(t)
	testnet.Eventually(t, "the team to hear that he has joined, and so to keep the texts that he may edit", func() error {
		if _, known := s.editor.Running.Guests.Catalog.MembersOf(s.ours.Scope.Space)[s.gus.Running.Guests.Device.ID()]; !known {
			return errors.New("it has not")
		}
		return nil
	})
	s.release = must(s.editor.Running.Guests.HoldTurn(ctx, s.ours))(t)
	t.Cleanup(s.release)
	return s
}

// carry writes each text on the current version of one side, as another admin would.
func (s heldShare) carry(t *testing.T, to locate.Document, date time.Time, texts ...string) (written []item.ID) {
	v := s.editor.Running.Guests.Vault
	head := must(v.Stat(to.Scope, to.Resource, item.ID{}))(t)
	w := vault.Write{Resource: to.Resource, Parents: []item.ID{head.Version}, Time: date, Action: document.Mirrored}
	for _, text := range texts {
		written = append(written, must(v.Put(t.Context(), to.Scope, w, strings.NewReader(text)))(t).Version)
	}
	return written
}

func (s heldShare) logOfCopy(t *testing.T) []vault.Revision {
	return must(s.editor.Running.Guests.Vault.Log(s.theirs.Scope, s.theirs.Resource))(t)
}

func (s heldShare) awaitCopy(t *testing.T) {
	for _, v := range s.logOfCopy(t) {
		testnet.Eventually(t, "the guest to have every version", func() error {
			_, err := s.gus.Running.Guests.Vault.Open(s.theirs.Scope, s.theirs.Resource, v.Version)
			return err
		})
	}
}

// joinedByGuest returns what the guest makes of all the versions of the copy.
func (s heldShare) joinedByGuest(t *testing.T) string {
	s.awaitCopy(t)
	must(s.gus.Settle(t.Context(), testnet.Doc(s.his), client.WriteOptions{Wait: client.Local}))(t)
	return string(must(s.gus.ReadAll(t.Context(), testnet.Doc(s.his), ""))(t))
}

func TestARoundThatAnotherAdminOvertakesDoublesNoParagraph(t *testing.T) {
	for name, meanwhile := range map[string]func(*testing.T, heldShare){
		"by taking in": func(t *testing.T, s heldShare) {
			s.gus.Write(s.his, withOne, client.Saved)
			s.editor.AwaitText(s.his, withOne)
			log := s.logOfCopy(t)
			s.carry(t, s.ours, log[len(log)-1].Time, withOne)
			s.gus.Write(s.his, withTwo, client.Saved)
		},
		"by passing on": func(t *testing.T, s heldShare) {
			s.editor.Write(original, withOne, client.Saved)
			s.carry(t, s.theirs, time.Now(), withOne)
			s.editor.Write(original, withTwo, client.Saved)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHeldShare(t)
			must(0, s.editor.Running.Guests.SlowRound(t.Context(), s.ours, func() { meanwhile(t, s) }))(t)
			if got := s.joinedByGuest(t); got != withTwo {
				t.Fatalf("the copy reads %q", got)
			}
			s.release()
			s.editor.AwaitText(original, withTwo)
		})
	}
}

func TestWhatWasTakenInFromAnUnknownVersionIsPassedOnOnlyOnceTheHostsHaveAnswered(t *testing.T) {
	s := newHeldShare(t)
	s.host.Stop()
	s.carry(t, s.ours, time.Now(), withOne)
	before := len(s.logOfCopy(t))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := s.editor.Running.Guests.SlowRound(ctx, s.ours, func() {}); err == nil || len(s.logOfCopy(t)) > before {
		t.Fatalf("the round did not wait: %v", err)
	}
	s.host.Start()
	s.release()
	s.gus.AwaitText(s.his, withOne)
}

func TestTextsThatTwoAdminsPassOnAtOnceComeToTheTeamsText(t *testing.T) {
	const named, signed = "One.\n\nThe crane fell, Petrov says.\n\nThe end.\n", "\nBy Gus.\n"
	for name, c := range map[string]struct{ earlier, later, his string }{
		"one has a paragraph more": {withOne, withTwo, ""},
		"one has lost a name":      {named, withOne, ""},
		"the guest edits one":      {withOne, withTwo, signed},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHeldShare(t)
			s.editor.Write(original, c.earlier, client.Saved)
			s.editor.Write(original, c.later, client.Saved)
			passed := s.carry(t, s.theirs, time.Now(), c.earlier, c.later)
			if s.awaitCopy(t); c.his != "" {
				onEarlier := client.WriteOptions{Wait: client.Saved, Base: passed[0].String(), Fork: true}
				must(s.gus.Put(t.Context(), testnet.Doc(s.his), strings.NewReader(c.earlier+c.his), onEarlier))(t)
			}
			if got := s.joinedByGuest(t); strings.Count(got, "The crane fell") != 1 {
				t.Fatalf("the copy reads %q", got)
			}
			s.release()
			s.editor.AwaitText(original, c.later+c.his)
			s.gus.AwaitText(s.his, c.later+c.his)
		})
	}
}

func TestADeviceStopsTakingInABacklogThatAnotherIsTakingIn(t *testing.T) {
	s, text := newHeldShare(t), bare
	for range 6 {
		text += "\nMore.\n"
		s.gus.Write(s.his, text, client.Saved)
	}
	s.editor.AwaitText(s.his, text)
	versions := func() int { return len(must(s.editor.Running.Guests.Vault.Log(s.ours.Scope, s.ours.Resource))(t)) }
	err := s.editor.Running.Guests.KeepersRound(t.Context(), s.ours, func(item.ResourceID) bool {
		if versions() == 2 {
			s.carry(t, s.ours, s.logOfCopy(t)[2].Time, bare+"\nMore.\n\nMore.\n")
		}
		return versions() > 1
	})
	if err == nil || versions() != 3 {
		t.Fatalf("the round ends with %v, and the story has %d versions", err, versions())
	}
	s.release()
	if s.editor.AwaitText(original, text); versions() != 7 {
		t.Errorf("six saves have come to %d versions", versions()-1)
	}
}
