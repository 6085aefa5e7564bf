package redacting_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestARedactedCommentIsNotShownToSomeoneWithoutHistory(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc, cat := d.byID(d.ana, story), d.device("Cat")
		first := d.comment(d.ben, client.CommentRequest{Doc: doc, Text: name + " lives above the bakery."})
		d.comment(d.ana, client.CommentRequest{Doc: doc, Thread: first, Text: "Noted."})
		granted := must(d.ana.Grant(d.Context(), client.GrantRequest{Who: cat.Self.Card, Scope: "news", Level: client.Write, NoHistory: true}))(d)
		must(cat.Join(d.Context(), granted.Link))(d)
		cat.AwaitText(story, named)

		d.wantPlaces(d.preview(cat, doc), "story text blanked", "story versions stays", "story unread stays")
		d.wantPlaces(d.redact(d.ana, doc), "story text blanked", "story versions erased", "story comments erased")
		d.wantNoTrace()
		cat.AwaitText(story, blanked)
		d.wantThreads(d.ben, doc, `Ben "[...]" redacted by "Ana"; Ana "Noted."`)
		if all := d.readable(cat); strings.Contains(all, "bakery") {
			d.Errorf("Cat reads %q", all)
		}
	})
}

func TestARedactedCommentCanBeRedactedAgainAnsweredAndErased(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, blanked)
		doc := d.byID(d.ana, story)
		first := d.comment(d.ben, client.CommentRequest{Doc: doc, Text: name + " and Jan"})
		d.redact(d.ana, doc)
		req := client.RedactRequest{Doc: doc, Words: []string{"Jan"}, DryRun: true}
		req.Shown, req.DryRun = must(d.ana.Redact(d.Context(), req))(d).Shown, false
		must(d.ana.Redact(d.Context(), req))(d)
		d.comment(d.ben, client.CommentRequest{Doc: doc, Thread: first, Text: "Thanks."})
		d.wantThreads(d.ana, doc, `Ben "[...] and [...]" redacted by "Ana"; Ben "Thanks."`)
		must(d.ana.EraseComment(d.Context(), client.EraseCommentRequest{Doc: doc, Comment: first}))(d)
		d.wantThreads(d.ben, doc)
	})
}

func TestOnlyAQuestionAboutNothingButTheNameEndsWithIt(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc := d.byID(d.ana, story)
		whileOffline(d.ben, func() { d.ben.Write(story, named+"\nOn Monday "+name+" resigned.\n", client.Local) })
		d.ana.Write(story, opening+"a clerk"+ending, client.Saved)
		d.ben.Start()
		time.Sleep(20 * time.Second)
		before := must(d.ana.Questions(d.Context(), doc))(d)
		if len(before) != 1 || !before[0].Holds {
			d.Fatalf("the merge asks %+v", before)
		}
		aboutMore := slices.ContainsFunc(before[0].Words, func(word string) bool { return !strings.Contains(name, word) })
		d.redact(d.ana, doc)
		d.wantNoTrace()
		if asked := must(d.ben.Questions(d.Context(), doc))(d); len(asked) > 0 != aboutMore {
			d.Errorf("it asked about %q, and now asks %+v", before[0].Words, asked)
		}
	})
}

func TestAGuestClearsTheirTextAndIsToldToAskTheTeam(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		guest, shared := d.guest(d.byID(d.ana, story))
		d.awaitText(guest, shared, named)
		d.wantPlaces(d.redact(guest, shared), "story text blanked", "story versions stays")
		d.ben.AwaitText(story, blanked)
	})
}

func TestDeletedNamesakesAndPlainPublicDocumentsAreRedacted(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		must(d.ana.Remove(d.Context(), testnet.Doc(story), client.WriteOptions{}))(d)
		d.write(d.ana, story, "Another story.\n")
		d.wantPlaces(d.redact(d.ana, testnet.Doc(story)), "namesake versions erased")
		d.write(d.ana, "news/@public:note.md", named)
		d.wantPlaces(d.redact(d.ana, testnet.Doc("news/@public:note.md")), "story text blanked", "story versions erased")
		d.wantNoTrace()
		d.ben.AwaitText("news/@public:note.md", blanked)
		d.ben.AwaitText(story, "Another story.\n")
	})
}

func wordFile(t *testing.T, text string) string {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for part, content := range map[string]string{
		"[Content_Types].xml": `<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"/>`,
		"word/document.xml":   `<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body><w:p><w:r><w:t>` + text + `</w:t></w:r></w:p></w:body></w:document>`,
	} {
		must(must(archive.Create(part))(t).Write([]byte(content)))(t)
	}
	must(0, archive.Close())(t)
	return file.String()
}

// This needs real time, for the parser's process and the synced folder.
func TestAnOfficeFileIsNamedAndASyncedFolderFollows(t *testing.T) {
	slow.Test(t)
	d := &desk{T: t, host: testnet.Community(t, 1)[0]}
	d.ana, d.ben = d.device("Ana"), d.device("Ben")
	d.space("news")
	const file = "news:story.docx"
	d.write(d.ana, file, wordFile(t, named))
	d.write(d.ana, file, wordFile(t, named+"More."))
	d.wantPlaces(d.redact(d.ana, testnet.Doc(file)), "story text stays", "story versions erased")
	d.write(d.ana, file, wordFile(t, blanked))
	d.wantPlaces(d.redact(d.ana, testnet.Doc(file)), "story versions erased")

	dir := t.TempDir()
	d.write(d.ana, "news:"+name+".md", named)
	must(d.ben.AddFolder(t.Context(), dir, "news"))(t)
	awaitFile := func(called, want string) {
		testnet.Eventually(t, "the file", func() error {
			if got, err := os.ReadFile(filepath.Join(dir, called)); string(got) != want {
				return fmt.Errorf("it is %q: %w", got, err)
			}
			return nil
		})
	}
	awaitFile(name+".md", named)
	d.redact(d.ana, d.byID(d.ana, "news:"+name+".md"))
	awaitFile("[...].md", blanked)
	testnet.Eventually(t, "the name to go from the folder's device", func() error {
		if listed := fmt.Sprint(must(os.ReadDir(dir))(t)); secret.MatchString(listed) {
			return fmt.Errorf("the folder has %s", listed)
		}
		return traces(t, d.ben)
	})
}
