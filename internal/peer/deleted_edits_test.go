package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// Ann changes a story and deletes it. An edit of the first text comes afterwards.
func TestAnEditThatCrossesADeletionBringsNoNameBack(t *testing.T) {
	const (
		named    = "We were told by Robin Example today.\n\nTwo.\n\nThree.\n"
		cut      = "We were told today.\n\nTwo.\n\nThree.\n"
		replaced = "We were told by a clerk today.\n\nTwo.\n\nThree.\n"
		rest     = "Two.\n\nThree.\n"
		edited   = named + "\nFour.\n"
		extended = "We were told by Robin Example today, twice.\n\nTwo.\n\nThree.\n"
		redated  = "We were told by Robin Example on Monday.\n\nTwo.\n\nThree.\n"
	)
	for name, c := range map[string]struct {
		first, deleted, edit string
		newcomer, guest      bool
		// next is put on the edit as soon as that is there.
		next, want, copied, alsoCopied string
	}{
		"cut":                                {first: named, deleted: cut, edit: edited, want: cut + "\nFour.\n"},
		"cut, and put at once":               {first: named, deleted: cut, edit: edited, next: named + "\nFive.\n", want: cut + "\nFive.\n"},
		"replaced":                           {first: named, deleted: replaced, edit: edited, want: replaced + "\nFour.\n"},
		"in the edited sentence":             {first: named, deleted: cut, edit: extended, want: cut, copied: extended},
		"cut by the edit":                    {first: named, deleted: redated, edit: cut, want: rest, copied: redated, alsoCopied: cut},
		"cut, and reworded by the edit":      {first: named, deleted: cut, edit: redated, want: rest, copied: cut, alsoCopied: redated},
		"replaced in a clash, with newcomer": {first: named, deleted: replaced, edit: extended, newcomer: true, want: rest, copied: extended},
		"extended, with newcomer":            {first: named, deleted: extended, edit: cut, newcomer: true, want: cut},
		"replaced, with newcomer":            {first: named, deleted: replaced, edit: edited, newcomer: true, want: "Two.\n\nThree.\n\nFour.\n", copied: edited},
		"cut by the edit, with newcomer":     {first: named, deleted: redated, edit: cut, newcomer: true, want: rest, copied: cut},
		"before a short sentence":            {first: "One. It was Robin. Two.\n", deleted: "One. Two.\n", edit: "One. It was Robin. Two. More.\n", want: "One. Two.\n", copied: "One. It was Robin. Two. More.\n"},
		"corrected beside a clash":           {first: "Monday.\n\nGuilty.\n", deleted: "Tuesday.\n\nGuilty, or not.\n", edit: "Friday.\n\nGuilty.\n", want: "Friday.\n\nGuilty, or not.\n", copied: "Tuesday.\n\nGuilty, or not.\n"},
		"cut beside a clash":                 {first: "Robin said so.\n\nMonday.\n", deleted: "Someone said so.\n\nMonday noon.\n", edit: "Robin said so.\n\nFriday.\n", want: "Someone said so.\n\nFriday.\n", copied: "Someone said so.\n\nMonday noon.\n"},
		"added, with a guest since":          {first: cut, deleted: named, edit: cut + "\nFour.\n", guest: true, want: cut + "\nFour.\n"},
		"no text":                            {first: "\x00Robin", deleted: "\x00", edit: "\x00Robin!", want: "\x00Robin!", copied: "\x00"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, hosts := t.Context(), testnet.Community(t, 1)
			ann := testnet.Device(t, "ann", hosts...)
			newSpace(t, ann, "paper")
			first := must(item.ParseID(ann.Write(storyDoc, c.first, client.Saved).Version))(t)
			at := located(t, ann, storyDoc)
			ann.Write(storyDoc, c.deleted, client.Saved)
			must(ann.Remove(ctx, testnet.Doc(storyDoc), client.WriteOptions{}))(t)
			if c.newcomer {
				ann.Share(testnet.Device(t, "cy", hosts...), "paper", client.Read)
			}
			v := ann.Running.Documents.Vault
			if c.guest {
				befriend(t, ann, testnet.Device(t, "gus", hosts...))
			}
			hosts[0].Stop() // Nothing is joined until it is back.
			until(t, "Ann to be cut off", func() bool { return !ann.Running.Documents.Node.Freshness(at.Scope.Space, at.Scope.ID).State.Current() })
			must(v.Put(ctx, at.Scope, vault.Write{Resource: at.Resource, Parents: []item.ID{first}}, strings.NewReader(c.edit)))(t)
			if c.next != "" {
				ann.Write(storyDoc, c.next, client.Local)
			}
			if c.guest {
				must(ann.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: "gus", Level: client.Read}))(t)
			}
			hosts[0].Start()
			until(t, "one head", func() bool { return len(ann.Running.Documents.Settler().Heads(at.Scope, at.Resource)) == 1 })
			var got []string
			for _, doc := range must(ann.List(ctx, "paper", client.ListOptions{}))(t) {
				text := must(ann.ReadAll(ctx, testnet.Doc("paper:"+doc.Path), ""))(t)
				got = append(got, fmt.Sprintf("copy %v: %s", strings.Contains(doc.Path, "conflict"), text))
			}
			want := []string{"copy false: " + c.want}
			for _, copied := range []string{c.copied, c.alsoCopied} {
				if copied != "" {
					want = append(want, "copy true: "+copied)
				}
			}
			slices.Sort(want)
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("there are %q, want %q", got, want)
			}
		})
	}
}

// Ana takes a name out, erases the version that had it, and deletes the story. Ben has edited that version meanwhile.
func TestAnEditThatCrossesADeletionBringsNoErasedNameBack(t *testing.T) {
	const named, cut, edited = "Robin told us.\n\nTwo.\n", "A clerk told us.\n\nTwo.\n", "Robin told us.\n\nTwo.\n\nThree.\n"
	for name, c := range map[string]struct {
		start, want string
		newcomer    bool
	}{
		"text":          {want: cut},
		"no text":       {start: "\x00", want: "\x00" + cut},
		"with newcomer": {newcomer: true, want: "Two.\n"},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			first := n.ana.Write("news:story.md", c.start+named, client.Saved)
			n.ben.AwaitText("news:story.md", c.start+named)
			n.apart(func() {
				n.ana.Write("news:story.md", c.start+cut, client.Saved)
				must(n.ana.Erase(ctx, eraseOf("news:story.md", first.Version)))(t)
				must(n.ana.Remove(ctx, testnet.Doc("news:story.md"), client.WriteOptions{}))(t)
				if c.newcomer {
					n.ana.Share(testnet.Device(t, "Dan", n.host), "news", client.Read)
				}
			}, func() { n.ben.Write("news:story.md", c.start+edited, client.Local) })
			n.cat.AwaitText("news:story.md", c.want)
			var docs []client.Document
			until(t, "a conflict copy", func() bool {
				docs, _ = n.cat.List(ctx, "news", client.ListOptions{})
				return len(docs) == 2
			})
			n.cat.AwaitText("news:"+docs[0].Path, c.start+edited)
		})
	}
}
