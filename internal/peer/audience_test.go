package peer_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

const clerk = "Clerk Quill"

var (
	unasked   = client.WriteOptions{Wait: client.Local}
	confirmed = client.WriteOptions{Wait: client.Local, Consent: client.Consent{Confirmed: true}}
)

// signedMemo is a Word file that names its author, and unreadFile one of a type that nobody knows.
func signedMemo(t *testing.T) string {
	var file strings.Builder
	archive := zip.NewWriter(&file)
	for _, part := range [][2]string{{"[Content_Types].xml", "<Types/>"}, {"docProps/core.xml", "<core><dc:creator>" + clerk + "</dc:creator></core>"}} {
		must(io.WriteString(must(archive.Create(part[0]))(t), part[1]))(t)
	}
	must(0, archive.Close())(t)
	return file.String()
}

const unreadFile = "\x00\x01\x02 no known type"

func namesTheClerk(t *testing.T, file []byte) bool {
	core, err := must(zip.NewReader(bytes.NewReader(file), int64(len(file))))(t).Open("docProps/core.xml")
	return err == nil && bytes.Contains(must(io.ReadAll(core))(t), []byte(clerk))
}

func heldFor(t *testing.T, err error) client.Disclosure {
	t.Helper()
	held, ok := errors.AsType[*client.Error](err)
	if !ok || held.Code != client.CodeHeld || held.Disclosure == nil {
		t.Fatalf("it was not held back: %v", err)
	}
	return *held.Disclosure
}

// paper has an editor who owns it, a reporter who writes in it and in its group probe, and an intern outside that group.
type paper struct {
	*testing.T
	host, editor, reporter, intern *testnet.Peer
}

func newPaper(t *testing.T) paper {
	t.Parallel()
	return paperIn(t)
}

// paperIn is newPaper for a test in virtual time.
func paperIn(t *testing.T) paper {
	host := testnet.Community(t, 1)[0]
	n := paper{t, host, testnet.Device(t, "Editor", host), testnet.Device(t, "Reporter", host), testnet.Device(t, "Intern", host)}
	must(n.editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper", Hosts: []string{host.Self.Card}}))(t)
	must(n.editor.CreateGroup(t.Context(), "paper/probe"))(t)
	must(n.editor.AddContact(t.Context(), "Intern", n.intern.Self.Card))(t)
	n.editor.Share(n.reporter, "paper", client.Write)
	n.editor.Share(n.reporter, "paper/probe", client.Write)
	n.editor.Share(n.intern, "paper", client.Read)
	return n
}

func (n paper) publish(doc string) client.Published {
	n.Helper()
	return must(n.editor.Publish(n.Context(), client.PublishRequest{Doc: testnet.Doc(doc), Wait: client.Replicated}))(n.T)
}

func (n paper) public() (names []string) {
	for _, p := range must(n.editor.Publications(n.Context(), ""))(n.T) {
		names = append(names, p.Path)
	}
	return names
}

// serves waits until the host gives outsiders this text, or with "" nothing.
func (n paper) serves(link, want string) {
	n.Helper()
	testnet.Eventually(n.T, "the public copy", func() error {
		var got []byte
		followed, err := n.intern.Follow(n.Context(), link)
		if err == nil && !followed.Withdrawn {
			content := must(n.intern.GetFollowed(n.Context(), followed.Resource))(n.T)
			defer content.Close()
			got, err = io.ReadAll(content)
		}
		if client.CodeOf(err) == client.CodeNotFound || err == nil {
			if err = nil; string(got) != want {
				err = fmt.Errorf("it reads %q", got)
			}
		}
		return err
	})
}

func TestAMoveToNewReadersWaitsForConsent(t *testing.T) {
	n, ctx, memo := newPaper(t), t.Context(), signedMemo(t)
	from, to := testnet.Doc("paper/probe:memo.docx"), testnet.Doc("paper:memo.docx")
	written := n.editor.Write(from.String(), memo, client.Local)
	_, err := n.editor.Move(ctx, from, to, unasked)
	if d := heldFor(t, err); !slices.Equal(d.Readers, []string{"Intern"}) || d.Version != written.Version || len(d.Warnings) == 0 || d.Warnings[0].Value != clerk {
		t.Fatalf("the user is told %+v", d)
	}
	if docs := must(n.editor.List(ctx, "paper", client.ListOptions{Deleted: true}))(t); len(docs) > 0 {
		t.Fatalf("before consent, the space has %+v", docs)
	}
	must(n.editor.Move(ctx, from, to, confirmed))(t)
	n.intern.AwaitText(to.String(), memo)

	// Fewer readers, or the same, need no asking. Another space's do.
	must(n.editor.Move(ctx, to, from, unasked))(t)
	must(n.editor.CreateSpace(ctx, client.SpaceRequest{Name: "own", NoHosts: true}))(t)
	must(n.editor.Move(ctx, from, testnet.Doc("own:memo.docx"), unasked))(t)
	_, err = n.editor.Move(ctx, testnet.Doc("own:memo.docx"), from, unasked)
	if d := heldFor(t, err); len(d.Readers) != 1 {
		t.Fatalf("the user is told %+v", d)
	}
}

func TestEveryWayIntoThePublicScopeWaitsForConsentAndCleans(t *testing.T) {
	n, ctx, memo := newPaper(t), t.Context(), signedMemo(t)
	public := func(name string) client.Doc { return testnet.Doc("paper/@public:" + name) }
	n.editor.Write("paper:memo.docx", memo, client.Local)
	for name, write := range map[string]func(client.Doc, client.WriteOptions) error{
		"put": func(doc client.Doc, opts client.WriteOptions) error {
			_, err := n.editor.Put(ctx, doc, strings.NewReader(memo), opts)
			return err
		},
		"move": func(doc client.Doc, opts client.WriteOptions) error {
			_, err := n.editor.Move(ctx, testnet.Doc("paper:memo.docx"), doc, opts)
			return err
		},
		"import": func(doc client.Doc, opts client.WriteOptions) error {
			_, err := n.editor.Import(ctx, doc.Scope, func(yield func(client.File, error) bool) {
				yield(client.File{Path: doc.Path, Size: int64(len(memo)), Content: strings.NewReader(memo)}, nil)
			}, opts)
			return err
		},
	} {
		if d := heldFor(t, write(public(name), unasked)); !d.Anyone || len(d.Removed) == 0 || slices.Contains(n.public(), name) {
			t.Fatalf("%s: the user is told %+v, and %v is public", name, d, n.public())
		}
		must(0, write(public(name), confirmed))(t)
		if namesTheClerk(t, must(n.editor.ReadAll(ctx, public(name), ""))(t)) {
			t.Errorf("%s made the author public", name)
		}
	}

	pieces := []client.Piece{client.NewChunk([]byte("plain words"))}
	_, err := n.editor.Commit(ctx, public("commit"), pieces, unasked)
	heldFor(t, err)
	first := must(n.editor.Commit(ctx, public("commit"), pieces, confirmed))(t)
	must(n.editor.Remove(ctx, public("commit"), unasked))(t)
	_, err = n.editor.Restore(ctx, public("commit"), first.Version, unasked)
	if heldFor(t, err); slices.Contains(n.public(), "commit") {
		t.Fatal("a withdrawn document came back unasked")
	}
	if _, err = n.reporter.Put(ctx, public("theirs"), strings.NewReader("text"), unasked); client.CodeOf(err) != client.CodeForbidden {
		t.Fatalf("someone who may not publish gets %v", err)
	}
}

func TestPublishingCleansByDefault(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper:memo.docx", signedMemo(t), client.Local)
	n.editor.Write("paper:unread.bin", unreadFile, client.Local)
	copyOf := func(name string) []byte {
		return must(n.editor.ReadAll(ctx, testnet.Doc("paper/@public:"+name), ""))(t)
	}
	if done := n.publish("paper:memo.docx"); done.Held || len(done.Removed) == 0 || namesTheClerk(t, copyOf("memo.docx")) {
		t.Fatalf("by default: %+v", done)
	}
	original := client.PublishRequest{Doc: testnet.Doc("paper:memo.docx"), KeepMetadata: true}
	if done := must(n.editor.Publish(ctx, original))(t); !done.Held || namesTheClerk(t, copyOf("memo.docx")) {
		t.Fatalf("the original, without consent: %+v", done)
	}
	original.Despite = true
	if must(n.editor.Publish(ctx, original))(t); !namesTheClerk(t, copyOf("memo.docx")) {
		t.Fatal("the original was asked for, and a cleaned copy published")
	}
	if done := n.publish("paper:unread.bin"); !done.Held || len(n.public()) != 1 {
		t.Fatalf("a file that cannot be checked: %+v", done)
	}
}

func TestWhateverASourceWritesIsCleanedOrHeld(t *testing.T) {
	testnet.Virtual(t, testWhateverASourceWritesIsCleanedOrHeld)
}

func testWhateverASourceWritesIsCleanedOrHeld(t *testing.T) {
	ctx, memo := t.Context(), signedMemo(t)
	source := testnet.New(t, peer.InitOptions{Source: true})
	source.Config.Listen = ""
	must(source.Start().CreateSpace(ctx, client.SpaceRequest{Name: "tips", NoHosts: true}))(t)
	sent := must(source.Put(ctx, testnet.Doc("tips:memo.docx"), strings.NewReader(memo), unasked))(t)
	if len(sent.Removed) == 0 || namesTheClerk(t, must(source.ReadAll(ctx, testnet.Doc("tips:memo.docx"), ""))(t)) {
		t.Fatalf("the memo went as %+v", sent)
	}
	source.Write("tips:reply.txt", "Plain words need no asking.", client.Local)

	_, err := source.Import(ctx, "tips", func(yield func(client.File, error) bool) {
		for _, file := range [][2]string{{"a.bin", unreadFile}, {"b.txt", "words"}, {"c.bin", unreadFile}} {
			yield(client.File{Path: file[0], Size: int64(len(file[1])), Content: strings.NewReader(file[1])}, nil)
		}
	}, unasked)
	if d := heldFor(t, err); len(d.Warnings) != 2 || d.Warnings[0].Path != "a.bin" || d.Warnings[1].Path != "c.bin" {
		t.Fatalf("the source is told %+v", d)
	}
	for _, doc := range must(source.List(ctx, "tips", client.ListOptions{}))(t) {
		if strings.HasSuffix(doc.Path, ".bin") {
			t.Errorf("%s went unasked", doc.Path)
		}
	}
}

func TestACancelledPublicationIsUndone(t *testing.T) {
	n := newPaper(t)
	n.editor.Write("paper:old.md", "First.", client.Saved)
	old := n.publish("paper:old.md")
	n.editor.Write("paper:old.md", "Second.", client.Saved)
	n.editor.Write("paper:new.md", "Never.", client.Saved)
	justHeard(n.editor)
	n.host.Stop() // so that publishing waits
	n.reporter.Stop()
	n.intern.Stop()
	for name, text := range map[string]string{"old.md": "Second.", "new.md": "Never."} {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			_, err := n.editor.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper:" + name), Wait: client.Replicated})
			ended <- err
		}()
		n.editor.AwaitText("paper/@public:"+name, text)
		if cancel(); <-ended == nil {
			t.Fatal("it was published with no host")
		}
	}
	n.editor.AwaitText("paper/@public:old.md", "First.")
	testnet.Eventually(t, "the undoing", func() error {
		if all := n.public(); len(all) != 1 {
			return fmt.Errorf("%v are public", all)
		}
		return nil
	})
	n.host.Start()
	n.intern.Start()
	n.editor.Write("paper:later.md", "Later.", client.Replicated)
	n.serves(old.Link, "First.")
	for _, name := range []string{"old.md", "new.md"} {
		n.awaitPublicHistory(name, map[string][]string{"old.md": {"First.", "First."}}[name]...)
	}
}

func TestACorrectionFollowsItsStoryThroughMoves(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper/probe:story.md", "Wrong.", client.Replicated)
	link := n.publish("paper/probe:story.md").Link
	isPublic := func(p *testnet.Peer, doc string) {
		t.Helper()
		testnet.Eventually(t, p.Self.Name+" to see that it is public", func() error {
			got, err := p.PublicCopy(ctx, testnet.Doc(doc))
			if err == nil && got.Link != link {
				err = fmt.Errorf("its copy is %+v", got)
			}
			return err
		})
	}
	corrects := func(doc, text string) {
		t.Helper()
		isPublic(n.editor, doc)
		n.editor.Write(doc, text, client.Local)
		if again := n.publish(doc); again.Link != link || !again.Update || len(n.public()) != 1 {
			t.Fatalf("from %s it went to %+v", doc, again)
		}
		n.serves(link, text)
	}

	isPublic(n.reporter, "paper/probe:story.md")
	must(n.reporter.Move(ctx, testnet.Doc("paper/probe:story.md"), testnet.Doc("paper:moved.md"), confirmed))(t)
	isPublic(n.intern, "paper:moved.md") // who cannot see where it came from
	corrects("paper:moved.md", "Moved by someone who is no admin.")

	must(n.editor.CreateSpace(ctx, client.SpaceRequest{Name: "archive", NoHosts: true}))(t)
	n.moveAsBefore(n.editor, testnet.Doc("paper:moved.md"), testnet.Doc("archive:2026.md"))
	corrects("archive:2026.md", "Moved to another space.")
	must(n.editor.Remove(ctx, testnet.Doc("archive:2026.md"), unasked))(t)
	n.serves(link, "")
}

func TestDeletingAStoryTakesItsPublicCopyDown(t *testing.T) {
	n, ctx, links, first := newPaper(t), t.Context(), map[string]string{}, map[string]string{}
	for _, name := range []string{"admin.md", "writer.md", "folder.md", "stays.md"} {
		first[name] = n.editor.Write("paper:"+name, name, client.Replicated).Version
		links[name] = n.publish("paper:" + name).Link
		n.serves(links[name], name)
	}
	if gone := must(n.editor.Remove(ctx, testnet.Doc("paper:admin.md"), unasked))(t); gone.Takedown == nil || !gone.Takedown.Withdrawn {
		t.Fatalf("an admin's deletion: %+v", gone)
	}
	n.serves(links["admin.md"], "")

	dir := t.TempDir()
	must(n.reporter.AddFolder(ctx, dir, "paper"))(t)
	testnet.Eventually(t, "the folder", func() error {
		if _, err := n.reporter.PublicCopy(ctx, testnet.Doc("paper:stays.md")); err != nil {
			return err
		}
		return os.Remove(filepath.Join(dir, "folder.md"))
	})
	n.serves(links["folder.md"], "")

	// A writer cannot withdraw, so the next admin to come online does.
	n.editor.Stop()
	if gone := must(n.reporter.Remove(ctx, testnet.Doc("paper:writer.md"), unasked))(t); gone.Takedown == nil || gone.Takedown.Withdrawn {
		t.Fatalf("a writer's deletion: %+v", gone)
	}
	n.editor.Start()
	n.serves(links["writer.md"], "")

	// That request is spent: the story can be restored and published again, at its link.
	story := testnet.Doc("paper:writer.md")
	must(n.editor.Restore(ctx, story, first[story.Path], unasked))(t)
	n.editor.Write(story.String(), "Back.", client.Saved)
	n.publish("paper:writer.md")
	n.editor.Stop()
	n.editor.Start().Write("paper:later.md", "Later.", client.Replicated)
	n.serves(links["writer.md"], "Back.")
	n.serves(links["stays.md"], "stays.md")

	// Another document can take over a withdrawn one's link, and no move makes a second copy.
	n.editor.Write("paper/probe:folder.md", "From elsewhere.", client.Saved)
	must(n.editor.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper/probe:folder.md"), Replace: true}))(t)
	n.serves(links["folder.md"], "From elsewhere.")
	if _, err := n.editor.Move(ctx, story, testnet.Doc("paper/@public:twice.md"), confirmed); client.CodeOf(err) != client.CodeExists {
		t.Fatalf("moving a published story into the public scope: %v", err)
	}
}
