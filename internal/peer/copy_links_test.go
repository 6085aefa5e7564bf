package peer_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

var replicated = client.WriteOptions{Wait: client.Replicated, Consent: client.Consent{Confirmed: true}}

// withWide makes a second space, in which Ben writes and Cat is an admin.
func (c *colleagues) withWide() {
	newSpace(c.T, c.ana, "wide", c.host)
	c.ana.Write("wide:welcome", "welcome", client.Saved)
	for p, level := range map[*testnet.Peer]client.Level{c.ben: client.Write, c.cat: client.Admin} {
		c.ana.Share(p, "wide", level)
		p.AwaitText("wide:welcome", "welcome")
	}
}

func (c *colleagues) anaCopies(from, to string) {
	must(c.ana.Copy(c.Context(), client.Selection{Doc: testnet.Doc(from)}, testnet.Doc(to), replicated))(c.T)
}

func awaitProblem(p *testnet.Peer, words string) {
	p.AwaitStatus("a problem with "+words, func(s client.Status) bool {
		return slices.ContainsFunc(s.Spaces, func(space client.SpaceStatus) bool {
			return slices.ContainsFunc(space.Problems, func(line string) bool { return strings.Contains(line, words) })
		})
	})
}

func TestTheRedactorsDeviceMendsACopyWhoseMakerIsOff(t *testing.T) {
	const story, copied, second = "news:story.md", "wide:copy.md", "wide:second.md"
	n := newColleagues(t)
	n.withWide()
	n.begin(tipNamed)
	n.cat.Stop()
	whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
	n.anaCopies(story, copied)
	n.anaCopies(copied, second)
	n.ana.Stop()
	n.ben.Start().AwaitText(copied, tipBlanked)
	n.ben.AwaitText(second, tipBlanked)
	awaitProblem(n.ben, `erase "wide:copy.md" or its earlier versions`)
}

func TestAPublicationComesDownThoughItsPublisherIsOff(t *testing.T) {
	const story = "paper:story.md"
	n := twoPublishers(t)
	n.editor.Write(story, tipNamed, client.Replicated)
	n.reporter.AwaitText(story, tipNamed)
	whileOffline(n.reporter, func() { n.reporter.Write(story, tipCut, client.Local) })
	link := n.publish(story).Link
	n.serves(link, tipNamed)
	n.editor.Stop()
	n.reporter.Start()
	n.serves(link, "")
	awaitProblem(n.reporter, "no longer public")
}

func TestAnAdminWhoCannotReadTheOriginalIsAskedBeforePublishingACrossedCopy(t *testing.T) {
	const story, copied = "news/desk:tip.md", "wide:copy.md"
	n := newColleagues(t)
	n.withDesk()
	n.withWide()
	n.ana.Write(story, tipNamed, client.Saved)
	n.ben.AwaitText(story, tipNamed)
	whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
	n.anaCopies(story, copied)
	n.ana.Write(copied, tipNamed+ownSentence, client.Replicated)
	n.ana.Stop()
	n.ben.Start()
	n.cat.AwaitText(copied, tipBlanked+ownSentence)
	awaitProblem(n.cat, "wide:copy.md")
	if out, err := n.cat.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(copied)}); !out.Held && client.CodeOf(err) != client.CodeHeld {
		t.Errorf("it was published unasked: %+v, %v", out, err)
	}
}

func TestAMoveThatAnErasureOvertookIsCalledOffThoughItsMoverIsOff(t *testing.T) {
	const story, moved = "news:story.md", "news/desk:story.md"
	for _, what := range []string{"the story", "its version"} {
		t.Run(what, func(t *testing.T) {
			c := newColleagues(t)
			c.withGroups("desk")
			c.cat.Stop()
			whileOffline(c.ana, func() {
				erasure := eraseOf(story, "")
				if erasure.Timeout = client.Duration(time.Millisecond); what == "its version" {
					c.ana.Write(story, anasEdit, client.Local)
					erasure.Version = c.story.Version
				}
				_, _ = c.ana.Erase(t.Context(), erasure) // No host confirms it yet.
			})
			must(c.ben.Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), replicated))(t)
			c.ben.Stop()
			c.ana.Start()
			c.awaitUnerased(c.ana, moved)
			c.awaitPaths(c.ana, "news/desk", "welcome")
		})
	}
}

func TestLateWorkLeavesACopyWhoseMakerIsOff(t *testing.T) {
	const copied = "bare:copy.md"
	c := newColleagues(t)
	late := c.removedWritersEditReachesBenWithoutHosts()
	c.benCopies("bare:story.md", copied)
	c.ana.Start()
	held := c.awaitSetAside(late)
	until(t, "the copy", func() bool { return errorOf(c.ana.Log(t.Context(), testnet.Doc(copied))) == nil })
	c.ben.Write("bare:last.md", "Last.", client.Local)
	c.ana.AwaitText("bare:last.md", "Last.")
	dan := testnet.Device(t, "Dan", c.host) // Without hosts, a device is current only while it meets another.
	c.ana.Share(dan, "bare", client.Read)
	dan.AwaitText("bare:last.md", "Last.")
	c.ben.Stop()
	must(c.ana.Decline(t.Context(), client.Doc{Scope: held.Scope, Resource: held.Resource}, held.Version, local))(t)
	c.awaitWithoutLateWords(c.ana, copied)
}

func TestAMovedStoryWithDisputedWordsWaitsForReview(t *testing.T) {
	const moved = "bare/desk:story.md"
	c := newColleagues(t)
	c.removedWritersEditReachesBenWithoutHosts()
	c.benMoves("bare:story.md", moved)
	c.ben.AwaitText(moved, anasEdit)
	c.ana.Start()
	c.awaitWithoutLateWords(c.ben, moved)
}

func (c *colleagues) awaitWithoutLateWords(p *testnet.Peer, doc string) {
	until(c.T, doc+" to lose her words", func() bool {
		text, err := p.ReadAll(c.Context(), testnet.Doc(doc), "")
		return string(text) == draft || client.CodeOf(err) == client.CodeNotFound
	})
}

// removedWritersEditReachesBenWithoutHosts returns Cat's version of bare:story.md. Only Ben is left running, and has not heard of her removal.
func (c *colleagues) removedWritersEditReachesBenWithoutHosts() (version string) {
	const story = "bare:story.md"
	t := c.T
	must(c.ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "bare", NoHosts: true}))(t)
	must(c.ana.CreateGroup(t.Context(), "bare/desk"))(t)
	c.ana.Write(story, draft, client.Local)
	c.ana.Write("bare/desk:welcome", "welcome", client.Local)
	for _, p := range []*testnet.Peer{c.cat, c.ben} {
		c.ana.Share(p, "bare", client.Write)
		p.AwaitText(story, draft)
	}
	c.ana.Share(c.ben, "bare/desk", client.Write)
	c.ben.AwaitText("bare/desk:welcome", "welcome")
	c.cat.Stop()
	c.ben.Stop()
	space := located(t, c.ana, story).Scope.Space
	wantCode(t, errorOf(c.ana.Revoke(t.Context(), client.RevokeRequest{Who: c.cat.Self.Card, Scope: "bare"})), client.CodeTimeout)
	whileOffline(c.cat, func() {
		version = c.cat.Write(story, anasEdit, client.Local).Version
		it, blobs, err := c.cat.Running.Guests.Node.Reader.Load(space, must(item.ParseID(version))(t))
		must(0, err)(t)
		c.ana.Stop()
		must(0, c.ben.Start().Running.Guests.Node.Import(it, blobs))(t)
	})
	c.ben.AwaitText(story, anasEdit)
	return version
}

func TestARedactionReachesACopyInASourcesSpace(t *testing.T) {
	const story, copied = "news:story.md", "harbour:story.md"
	for _, way := range []string{"copied", "moved", "copied, and its version erased"} {
		t.Run(way, func(t *testing.T) {
			n := newAdmins(t)
			source, _ := admitSource(t, n.ana, "harbour")
			base := n.begin(tipNamed)
			whileOffline(n.ben, func() {
				if n.ben.Write(story, tipCut, client.Local); strings.HasSuffix(way, "erased") {
					erasure := eraseOf(story, base)
					erasure.Timeout = client.Duration(time.Millisecond)
					_, _ = n.ben.Erase(t.Context(), erasure) // No host confirms it yet.
				}
			})
			if way == "moved" {
				must(n.ana.Move(t.Context(), testnet.Doc(story), testnet.Doc(copied), replicated))(t)
			} else {
				n.anaCopies(story, copied)
			}
			n.ana.Write("harbour:later.md", tipNamed+ownSentence, client.Replicated)
			source.AwaitText(copied, tipNamed)
			n.ben.Start()
			until(t, "the source to lose the name", func() bool {
				text, err := source.ReadAll(t.Context(), testnet.Doc(copied), "")
				return string(text) == tipBlanked || client.CodeOf(err) == client.CodeNotFound
			})
			source.AwaitText("harbour:later.md", tipNamed+ownSentence)
			if at := located(t, source, "harbour:tip"); len(source.Running.Guests.Vault.Topics(at.Scope, "copy-")) > 0 {
				t.Error("the source has a note of the copy")
			}
		})
	}
}

func TestACopyThatCrossedADeletionOrARenameDoesNotUndoIt(t *testing.T) {
	const story, copied = "news:Marabel.md", "wide:Marabel.md"
	for _, change := range []string{"deletion", "rename"} {
		t.Run(change, func(t *testing.T) {
			n := newColleagues(t)
			n.withWide()
			n.ana.Write(story, tipCut, client.Saved)
			n.ben.AwaitText(story, tipCut)
			whileOffline(n.ben, func() {
				if change == "deletion" {
					must(n.ben.Remove(t.Context(), testnet.Doc(story), local))(t)
				} else {
					n.benMoves(story, "news:clerk.md")
				}
			})
			n.anaCopies(story, copied)
			if n.ben.Start(); change == "deletion" {
				n.awaitHeld(copied, tipCut)
			} else {
				n.awaitPaths(n.cat, "wide", "[...].md", "welcome")
			}
		})
	}
}

func TestErasingADraggedFilesOriginalAsksForItsCopyToo(t *testing.T) {
	const story, dragged = "news/desk:tip.md", "wide:tip.md"
	n := newColleagues(t)
	n.withDesk()
	n.withWide()
	original := n.ana.Write(story, tipNamed, client.Saved)
	from, to := syncedFile(t, n.ana, "news/desk", "tip.md"), filepath.Join(filepath.Dir(syncedFile(t, n.ana, "wide", "welcome")), "tip.md")
	must(0, os.Rename(from, to))(t)
	awaitFolderProblem(t, n.ana, client.ProblemHeld, "tip.md")
	must(n.ana.AllowFile(t.Context(), to))(t)
	n.cat.AwaitText(dragged, tipNamed)
	erasure := eraseOf(story, "")
	erasure.Doc = client.Doc{Scope: "news/desk", Resource: original.Resource}
	must(n.ana.Erase(t.Context(), erasure))(t)
	n.awaitUnerased(n.cat, dragged)
}

// rowOf070 is what release 0.7.0 stored on the device that copied or published a text.
func rowOf070(t *testing.T, p *testnet.Peer, doc string, size int) map[string]any {
	version := currentVersion(t, p, doc)
	return map[string]any{"original": located(t, p, doc).Doc(), "version": version, "seen": []item.ID{version}, "at": time.Now(), "size": size}
}

func restartWithRow(t *testing.T, p *testnet.Peer, doc string, row map[string]any) {
	table, file := map[item.ResourceID][]any{located(t, p, doc).Resource: {row}}, filepath.Join(p.Config.Home, "sent.json")
	p.Stop()
	must(0, os.WriteFile(file, must(json.Marshal(table))(t), 0o600))(t)
	p.Start()
}

func TestTheCopiesThatAnEarlierReleaseNotedGetLinks(t *testing.T) {
	const story, copied = "news:story.md", "news:copy.md"
	for _, known := range []string{"by its ID", "by its bytes"} {
		t.Run(known, func(t *testing.T) {
			n := newColleagues(t)
			n.begin(tipNamed)
			whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
			row := rowOf070(t, n.ana, story, len(tipNamed))
			if n.ana.Write(copied, tipNamed, client.Replicated); known == "by its ID" {
				row["copy"] = located(t, n.ana, copied).Doc()
			}
			restartWithRow(t, n.ana, story, row)
			in := located(t, n.cat, story).Scope
			until(t, "the link", func() bool { return len(n.cat.Running.Guests.Vault.Topics(in, "copy-of/")) > 0 })
			n.ana.Stop()
			n.ben.Start()
			n.cat.AwaitText(copied, tipBlanked)
		})
	}
}

func TestAFileOfTheSameSizeIsNotTakenForTheCopyOfAnErasedText(t *testing.T) {
	const photo, copied, other = "news:photo.bin", "harbour:photo.bin", "news:other.bin"
	const face, view = "\x00A face.", "\x00A view."
	n := newColleagues(t)
	admitSource(t, n.ana, "harbour")
	base := n.ana.Write(photo, face, client.Saved).Version
	n.ben.AwaitText(photo, face)
	whileOffline(n.ben, func() {
		n.ben.Write(photo, "\x00Half blurred.", client.Local)
		n.ben.Write(photo, "\x00Blurred.", client.Local)
	})
	n.anaCopies(photo, copied)
	n.ana.Write(other, view, client.Replicated)
	n.ana.Stop()
	n.cat.Stop()
	n.ben.Start().AwaitText(other, view)
	n.ben.Write("news:later.md", "Later.", client.Replicated)
	n.ben.Stop()
	whileOffline(n.ana, func() {
		n.ana.Write(photo, "\x00Another.", client.Local)
		erasure := eraseOf(photo, base)
		erasure.Timeout = client.Duration(time.Millisecond)
		_, _ = n.ana.Erase(t.Context(), erasure) // No host confirms it yet.
	})
	n.ana.Start()
	isGone := func(doc string) bool {
		return client.CodeOf(errorOf(n.ana.Stat(t.Context(), testnet.Doc(doc)))) == client.CodeNotFound
	}
	until(t, "the alias to start", func() bool { return !isGone("harbour:tip") })
	until(t, "a file to be held", func() bool { return isGone(copied) || isGone(other) })
	if isGone(other) {
		t.Error("a file that was no copy has been held")
	}
}
