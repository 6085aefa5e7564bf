package peer_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// This table crosses each way in which Ben derives a text while he is offline with each way in which Ana takes a name out meanwhile, for each kind of file.
// Dan is let in afterwards, without history. He must get the name nowhere, and must get each text as it is if Ana has only made an ordinary edit.

// crossing is one cell: a document of its own, with a name and wording of its own.
type crossing struct {
	*colleagues
	kind       fileKind
	doc, name  string
	firstDraft string
}

var offlineAnyway = client.WriteOptions{Wait: client.Local, Consent: client.Consent{Confirmed: true}}

func (x crossing) text(who, more string) string { return x.kind.make(x.T, who, otherName, more) }

func (x crossing) in(scope, prefix string) client.Doc {
	return testnet.Doc(scope + ":" + prefix + testnet.Doc(x.doc).Path)
}

func (x crossing) put(doc client.Doc, more string) error {
	return errorOf(x.ben.Put(x.Context(), doc, strings.NewReader(x.text(x.name, more)), offlineAnyway))
}

var derivations = map[string]func(x crossing) error{
	"edit": func(x crossing) error { return x.put(testnet.Doc(x.doc), "So it was.") },
	"rename": func(x crossing) error {
		return errorOf(x.ben.Move(x.Context(), testnet.Doc(x.doc), x.in("news", "renamed-"), offlineAnyway))
	},
	"copy": func(x crossing) error {
		return errorOf(x.ben.Copy(x.Context(), client.Selection{Doc: testnet.Doc(x.doc)}, x.in("news", "copied-"), offlineAnyway))
	},
	"export": func(x crossing) error {
		x.download(x.ben, x.doc)
		return x.put(x.in("news", "exported/"), "So it was.")
	},
	"farcopy": func(x crossing) error {
		return errorOf(x.ben.Copy(x.Context(), client.Selection{Doc: testnet.Doc(x.doc)}, x.in("wide", ""), offlineAnyway))
	},
	"move": func(x crossing) error {
		return errorOf(x.ben.Move(x.Context(), testnet.Doc(x.doc), x.in("wide", ""), offlineAnyway))
	},
	"duplicate": func(x crossing) error { return x.put(x.in("news", "duplicated-"), "") },
	"import": func(x crossing) error {
		return errorOf(x.ben.Import(x.Context(), "news", func(yield func(client.File, error) bool) {
			file := x.text(x.name, "")
			yield(client.File{Path: x.in("news", "imported/").Path, Size: int64(len(file)), Content: strings.NewReader(file)}, nil)
		}, offlineAnyway))
	},
	"restore": func(x crossing) error {
		return errorOf(x.ben.Restore(x.Context(), testnet.Doc(x.doc), x.firstDraft, offlineAnyway))
	},
	"replacement": func(x crossing) error {
		must(x.ben.Remove(x.Context(), testnet.Doc(x.doc), client.WriteOptions{Wait: client.Local}))(x.T)
		return x.put(testnet.Doc(x.doc), "So it was.")
	},
	"publication": func(x crossing) error {
		return errorOf(x.ben.Publish(x.Context(), client.PublishRequest{Doc: testnet.Doc(x.doc), Despite: true, KeepMetadata: true, Wait: client.Local}))
	},
}

func (x crossing) cut() { x.ana.Write(x.doc, x.text("nobody", ""), client.Saved) }

const ordinaryEdit, wholeErasure = "an ordinary edit", "an erasure"

var lateEvents = map[string]func(x crossing){
	ordinaryEdit: func(x crossing) { x.ana.Write(x.doc, x.text(x.name, "It is so."), client.Saved) },
	"a cut":      crossing.cut,
	"a redaction": func(x crossing) {
		if x.kind.ext == ".docx" { // No blank can be put into it.
			x.cut()
		}
		redactWords(x.T, x.ana, x.doc, x.name)
	},
	"a cut and a rename": func(x crossing) {
		x.cut()
		must(x.ana.Move(x.Context(), testnet.Doc(x.doc), x.in("news", "final-"), confirmed))(x.T)
	},
	"a cut and a deletion": func(x crossing) {
		x.cut()
		must(x.ana.Remove(x.Context(), testnet.Doc(x.doc), client.WriteOptions{}))(x.T)
	},
	wholeErasure: func(x crossing) { must(x.ana.Erase(x.Context(), eraseOf(x.doc, "")))(x.T) },
}

// outlastAnErasure are the derivations that make another document. An erasure leaves those, as the manual says.
var outlastAnErasure = []string{"copy", "duplicate", "export", "farcopy", "import"}

func TestNoRouteTakesANameToANewReader(t *testing.T) {
	slow.Test(t)
	for _, kind := range fileKinds {
		for event, play := range lateEvents {
			testnet.RunVirtual(t, event+" in "+kind.ext, func(t *testing.T) {
				routes := slices.Sorted(maps.Keys(derivations))
				var want []string
				switch {
				case event == wholeErasure:
					want = outlastAnErasure
				case event == ordinaryEdit && kind.ext == ".docx": // Two edits of a Word file do not merge, and Dan gets neither.
					want = slices.DeleteFunc(slices.Clone(routes), func(route string) bool { return route == "edit" || route == "restore" })
				case event == ordinaryEdit:
					want = routes
				}
				if got := routesToANewReader(t, kind, routes, play, event == ordinaryEdit); !slices.Equal(got, want) {
					t.Errorf("Dan reads the name by %q, and not by %q", got, want)
				}
			})
		}
	}
}

func routesToANewReader(t *testing.T, kind fileKind, routes []string, event func(crossing), isOrdinary bool) (reach []string) {
	c, ctx := colleaguesIn(t), t.Context()
	c.withWide()
	c.ana.Share(c.ben, "news", client.Admin)
	names := []string{"Abbott", "Brandt", "Castro", "Dvorak", "Eriksen", "Fontaine", "Gupta", "Horvath", "Ishida", "Jovanic", "Kowalski"}
	cells := make([]crossing, len(routes))
	for i, route := range routes {
		x := crossing{colleagues: c, kind: kind, doc: fmt.Sprint("news:", route, kind.ext), name: names[i]}
		x.firstDraft = c.ana.Write(x.doc, x.text(x.name, "It was."), client.Saved).Version
		c.ana.Write(x.doc, x.text(x.name, ""), client.Saved)
		c.ben.AwaitText(x.doc, x.text(x.name, ""))
		cells[i] = x
	}
	time.Sleep(time.Minute)
	c.ben.Stop()
	for _, x := range cells {
		event(x)
	}
	time.Sleep(time.Minute)
	const school = "Parents have asked Yilmaz for a playground.\n"
	unrelated := map[string]string{".md": school, ".csv": "who,what\nYilmaz,playground\nZeller,school\n", ".docx": asWord(t, school)}[kind.ext]
	whileOffline(c.ben, func() {
		c.ben.Write("news:unrelated"+kind.ext, unrelated, client.Local)
		for i, route := range routes {
			if err := derivations[route](cells[i]); err != nil {
				t.Fatalf("%s: %v", route, err)
			}
		}
	})
	c.ben.Start()
	time.Sleep(3 * time.Minute)
	dan := testnet.Device(t, "Dan", c.host)
	for _, scope := range []string{"news", "wide"} {
		must(dan.Join(ctx, must(c.ana.Grant(ctx, client.GrantRequest{Who: dan.Self.Card, Scope: scope, Level: client.Read, NoHistory: true}))(t).Link))(t)
	}
	time.Sleep(time.Minute)
	dan.AwaitText("news:unrelated"+kind.ext, unrelated)
	for i := 0; isOrdinary && i < len(routes); i++ {
		if prefix, isNew := map[string]string{"copy": "copied-", "duplicate": "duplicated-", "import": "imported/"}[routes[i]]; isNew {
			dan.AwaitText("news:"+cells[i].in("news", prefix).Path, cells[i].text(names[i], ""))
		}
	}
	readable := wordsFor(t, dan, "news") + wordsFor(t, dan, "wide")
	for _, public := range must(c.ana.List(ctx, "news/@public", client.ListOptions{}))(t) {
		readable += wordsOfFile(t, must(c.ana.ReadAll(ctx, client.Doc{Scope: public.Scope, Resource: public.Resource}, ""))(t))
	}
	for i, route := range routes {
		if found := must(dan.Search(ctx, client.SearchRequest{Query: names[i]}))(t); found.Total > 0 || strings.Contains(readable, names[i]) {
			reach = append(reach, route)
		}
	}
	return reach
}
