package peer_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/net/wire"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// The page has an author, so that every way out asks about it.
const (
	probeStory = "paper/probe:story.html"
	pageStart  = "<html><head><meta name=\"author\" content=\"Ann\"></head><body>\n\nThe port paid twice.\n\nNobody would comment.\n\n"
	pageNamed  = pageStart + "Ines told us.\n"
	pageCut    = pageStart + "A clerk told us.\n"
)

// leaving is a story on its way from the editor's device to the intern, who is not in its group.
type leaving struct {
	paper
	// link is its public copy's, if it has one, and scopes are those in which the intern may find it.
	link   string
	scopes []string
}

type wayOut func(*leaving, client.WriteOptions) error

var waysOut = map[string]wayOut{
	"copy": func(n *leaving, o client.WriteOptions) error {
		return errorOf(n.editor.Copy(n.Context(), client.Selection{Doc: testnet.Doc(probeStory)}, testnet.Doc("paper:story.html"), o))
	},
	"copy of a scope": func(n *leaving, o client.WriteOptions) error {
		return errorOf(n.editor.Copy(n.Context(), client.Selection{Doc: client.Doc{Scope: "paper/probe"}}, testnet.Doc("paper:all/"), o))
	},
	"move": func(n *leaving, o client.WriteOptions) error {
		return errorOf(n.editor.Move(n.Context(), testnet.Doc(probeStory), testnet.Doc("paper:story.html"), o))
	},
	"share": func(n *leaving, o client.WriteOptions) error {
		req := client.ShareRequest{Doc: testnet.Doc(probeStory), Who: "Intern", Level: client.Read, Confirmed: o.Confirmed, Answers: o.Answers}
		req.Timeout = client.Duration(o.Timeout)
		shared, err := n.editor.ShareDocument(n.Context(), req)
		if err == nil {
			n.scopes = append(n.scopes, shared.Group)
		}
		return err
	},
	"publish": (*leaving).publishStory,
	"update":  (*leaving).publishStory,
	"grant without history": func(n *leaving, _ client.WriteOptions) error {
		_, err := n.editor.Grant(n.Context(), client.GrantRequest{Who: "Intern", Scope: "paper/probe", Level: client.Read, NoHistory: true})
		if err == nil {
			n.scopes = append(n.scopes, "paper/probe")
		}
		return err
	},
}

func (n *leaving) publishStory(o client.WriteOptions) error {
	out, err := n.editor.Publish(n.Context(), client.PublishRequest{Doc: testnet.Doc(probeStory), Despite: o.Confirmed, Answers: o.Answers, Wait: client.Local})
	if err == nil && out.Held {
		return &client.Error{Code: client.CodeHeld, Disclosure: &client.Disclosure{Question: out.Question}}
	} else if err == nil {
		n.link = out.Link
	}
	return err
}

// Each of the doubts takes the name out of the story in a way that the editor's device could miss, and tries a way out.
var doubts = map[string]func(*leaving, wayOut){
	"offline": func(n *leaving, way wayOut) { n.missing(way, n.cut) },
	"a link that has just died": func(n *leaving, way wayOut) {
		network := new(testnet.Network)
		n.editor.Stop()
		n.editor.Config.Network = network
		n.editor.Start().Write("paper:here.md", "Here.", client.Replicated)
		defer network.Silence(wire.Sync)()
		n.cut()
		n.try(way)
	},
	"two heads": func(n *leaving, way wayOut) {
		n.whileAlone(func() { n.reporter.Write(probeStory, pageCut, client.Local) })
		n.editor.Write(probeStory, "<!-- Later. -->\n"+pageNamed, client.Replicated)
		n.reporter.Start()
		until(n.T, "the cut to arrive", func() bool { return len(must(n.editor.Log(n.Context(), testnet.Doc(probeStory)))(n.T)) > 3 })
		must(0, way(n, confirmed))(n.T)
	},
	"moved": func(n *leaving, way wayOut) {
		must(n.editor.CreateGroup(n.Context(), "paper/legal"))(n.T)
		n.editor.Share(n.reporter, "paper/legal", client.Write)
		n.editor.Write("paper/legal:here.md", "Here.", client.Replicated)
		n.reporter.AwaitText("paper/legal:here.md", "Here.")
		n.missing(way, func() {
			must(n.reporter.Move(n.Context(), testnet.Doc(probeStory), testnet.Doc("paper/legal:story.html"), confirmedAndSaved))(n.T)
			n.reporter.Write("paper/legal:story.html", pageCut, client.Replicated)
		})
	},
	"erased": func(n *leaving, way wayOut) {
		n.missing(way, func() {
			named := must(n.reporter.Stat(n.Context(), testnet.Doc(probeStory)))(n.T)
			n.cut()
			must(n.reporter.Erase(n.Context(), eraseOf(probeStory, named.Version)))(n.T)
		})
	},
	"cut by a guest": func(n *leaving, way wayOut) {
		lawyer := testnet.Device(n.T, "Lawyer", n.host)
		shared := must(n.editor.ShareDocument(n.Context(), client.ShareRequest{Doc: testnet.Doc(probeStory), Who: lawyer.Self.Card, Level: client.Write, Confirmed: true}))(n.T)
		must(lawyer.Join(n.Context(), shared.Link))(n.T)
		lawyer.AwaitText(shared.Group+":story.html", pageNamed)
		n.missing(way, func() {
			lawyer.Write(shared.Group+":story.html", pageCut, client.Replicated)
			lawyer.Stop()
		})
	},
	"damaged": func(n *leaving, way wayOut) {
		disk := crashfs.New(1)
		n.editor.Stop()
		n.editor.Config.FS = disk // It fetches the space again.
		n.editor.Start().AwaitText(probeStory, pageNamed)
		n.cut()
		n.editor.AwaitText(probeStory, pageCut)
		cut := must(item.ParseID(must(n.editor.Stat(n.Context(), testnet.Doc(probeStory)))(n.T).Version))(n.T)
		sealed := must(n.editor.Running.Hosting.Node.Reader.Item(located(n.T, n.editor, probeStory).Scope.Space, cut))(n.T).Sealed
		n.editor.Write("paper:later.md", "Later.", client.Replicated)
		n.editor.Stop()
		rotFirst(disk, sealed)
		n.editor.Start()
		n.try(way)
	},
	"no key": func(n *leaving, way wayOut) {
		must(0, n.reporter.Running.WriteLocked(must(n.reporter.Stat(n.Context(), testnet.Doc(probeStory)))(n.T)))(n.T)
		until(n.T, "the locked version to arrive", func() bool {
			return client.CodeOf(errorOf(n.editor.ReadAll(n.Context(), testnet.Doc(probeStory), ""))) == client.CodeNoKey
		})
		n.try(way)
	},
	"a file that cannot be parsed": func(n *leaving, way wayOut) {
		const start = "PK\x03\x04\x00\xff"
		n.reporter.Write(probeStory, start+"Ines", client.Replicated)
		n.editor.AwaitText(probeStory, start+"Ines")
		n.missing(way, func() { n.reporter.Write(probeStory, start+"A clerk", client.Replicated) })
	},
	"a change during the question": func(n *leaving, way wayOut) {
		held, asks := errors.AsType[*client.Error](way(n, client.WriteOptions{}))
		if !asks || held.Disclosure == nil {
			n.Fatalf("it did not ask: %v", held)
		}
		n.cut()
		wantCode(n.T, way(n, client.WriteOptions{Consent: client.Consent{Confirmed: true, Answers: held.Disclosure.Question}}), client.CodeConflict)
	},
}

func (n *leaving) cut() { n.reporter.Write(probeStory, pageCut, client.Replicated) }

// try says yes to everything. It may be refused or not: what counts is what the intern gets.
func (n *leaving) try(way wayOut) {
	n.Log("the answer:", way(n, client.WriteOptions{Consent: client.Consent{Confirmed: true}, Wait: client.Local, Timeout: 300 * time.Millisecond}))
}

// missing tries a way out while the editor's device is alone, and has missed what others did.
func (n *leaving) missing(way wayOut, others func()) {
	n.editor.Stop()
	others()
	swapped := paper{n.T, n.host, n.reporter, n.editor, n.intern}
	swapped.whileAlone(func() { n.try(way) })
	n.editor.Start()
}

// writeLast writes behind all that the editor's device has to send. A write is refused while a job meets damage in its space,
// so this also waits for the repair.
func (n *leaving) writeLast(doc, text string) {
	until(n.T, "the damage to be repaired", func() bool {
		_, err := n.editor.Put(n.Context(), testnet.Doc(doc), strings.NewReader(text), client.WriteOptions{Wait: client.Replicated, Timeout: testnet.Patience})
		if client.CodeOf(err) == client.CodeDamaged {
			return false
		}
		must(0, err)(n.T)
		return !slices.ContainsFunc(must(n.editor.Status(n.Context()))(n.T).Spaces, func(s client.SpaceStatus) bool { return len(s.Damaged) > 0 })
	})
}

// reachesIntern reports whether the intern can read a word anywhere, once the editor's device has caught up and sent all that it will.
func (n *leaving) reachesIntern(word string) (found bool) {
	ctx := n.Context()
	for _, scope := range n.scopes {
		if scope == "paper" || scope == "paper/probe" {
			n.writeLast(scope+":last.md", "Last.")
			n.intern.AwaitText(scope+":last.md", "Last.")
		} else {
			until(n.T, "the guest's copy", func() bool {
				docs, _ := n.intern.List(ctx, scope, client.ListOptions{Deleted: true})
				return len(docs) > 0
			})
		}
		in, reader := must(n.intern.Running.Names.Scope(scope))(n.T), &n.intern.Running.Hosting.Node.Reader
		until(n.T, "the intern to have every version", func() bool { // A copy is bulk traffic, which a later write overtakes.
			return !slices.ContainsFunc(n.editor.Running.Hosting.Node.Reader.Documents(in.Space, in.ID), func(doc replicate.Document) bool {
				return slices.ContainsFunc(doc.Heads, func(head item.ID) bool { return !reader.Holds(in.Space, head) })
			})
		})
		for _, doc := range reader.Documents(in.Space, in.ID) {
			for _, version := range reader.History(in.Space, doc.Resource) {
				text, _ := n.intern.ReadAll(ctx, client.Doc{Scope: scope, Resource: doc.Resource.String()}, version.ID.String())
				found = found || bytes.Contains(text, []byte(word))
			}
		}
	}
	if n.link == "" {
		return found
	}
	until(n.T, "the publication to be decided", func() bool {
		for _, waiting := range n.editor.Running.Publishing.Unreleased.Get() {
			if waiting.Down.IsZero() {
				return false
			}
		}
		return true
	})
	n.writeLast("paper:back.md", "Back.")
	n.serves(n.publish("paper:back.md").Link, "Back.")
	if followed, err := n.intern.Follow(ctx, n.link); err == nil && !followed.Withdrawn {
		content := must(n.intern.GetFollowed(ctx, followed.Resource))(n.T)
		defer content.Close()
		found = found || bytes.Contains(must(io.ReadAll(content))(n.T), []byte(word))
	}
	return found
}

func newLeaving(t *testing.T, published bool) *leaving {
	n := &leaving{paper: newPaper(t), scopes: []string{"paper"}}
	n.editor.Write(probeStory, pageStart, client.Replicated)
	if published {
		must(0, n.publishStory(confirmed))(t)
	}
	n.reporter.AwaitText(probeStory, pageStart)
	n.reporter.Write(probeStory, pageNamed, client.Replicated)
	n.editor.AwaitText(probeStory, pageNamed)
	return n
}

func TestNoWayOutPassesADoubt(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it starts hundreds of peers")
	}
	for name, way := range waysOut {
		t.Run(name+"/no doubt", func(t *testing.T) {
			n := newLeaving(t, name == "update")
			if must(0, way(n, confirmed))(t); !n.reachesIntern("Ines") {
				t.Error("the text did not go")
			}
		})
		for doubt, play := range doubts {
			if name == "grant without history" && doubt == "a change during the question" { // A grant asks none.
				continue
			}
			t.Run(name+"/"+doubt, func(t *testing.T) {
				n := newLeaving(t, name == "update")
				if play(n, way); n.reachesIntern("Ines") {
					t.Error("the intern reads the name")
				}
			})
		}
	}
}
