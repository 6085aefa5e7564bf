package foldersync_test

import (
	"archive/zip"
	"fmt"
	"strings"
	"testing"

	"harborline/client"
)

const (
	draft  = "The board met.\n\nIt voted to sell.\n\nMore to come.\n"
	denial = "\nThe minister denies all of this, her office said.\n"
)

func story(text string) files { return files{"story.md": text} }

// Ann's editor still shows the draft when Bob's paragraph comes.
func TestASaveFromAnEditorThatWasOpenDropsNoAddition(t *testing.T) {
	t.Parallel()
	atNoon := strings.Replace(draft, "met.", "met at noon.", 1)
	for name, c := range map[string]struct {
		his   []string
		other string
		hers  string
		empty bool
	}{
		"she edits elsewhere":        {his: []string{draft + denial}, hers: atNoon},
		"she adds at the same place": {his: []string{draft + denial}, hers: draft + "\nThe union will strike.\n"},
		"both replace one line":      {his: []string{strings.Replace(draft, "\nMore to come.\n", denial, 1)}, hers: strings.Replace(draft, "More to come", "A strike looms", 1)},
		"he adds one word":           {his: []string{strings.Replace(draft, "voted", "voted not", 1)}, hers: atNoon},
		"he adds, and then cuts":     {his: []string{draft + denial + oneMoreLine, draft + denial}, hers: atNoon},
		"she only cuts":              {his: []string{draft + denial}, hers: strings.Replace(draft, "It voted to sell.\n\n", "", 1)},
		"she changes nothing":        {his: []string{draft + denial}, hers: draft},
		"both write a phrase":        {his: []string{draft + denial}, hers: draft + "\nNo strike is planned, her office said.\n"},
		"both replace one word":      {his: []string{strings.Replace(draft, "sell", "buy", 1)}, hers: strings.Replace(draft, "sell", "wait", 1)},
		"he changes only a mark":     {his: []string{strings.Replace(draft, "sell.", "sell?", 1)}, hers: atNoon},
		"another program saves":      {his: []string{draft + denial}, other: draft + denial + oneMoreLine, hers: atNoon},
		"the file was empty":         {empty: true, his: []string{denial}, hers: "Call the harbour master.\n"},
	} {
		t.Run(name, func(t *testing.T) {
			first := draft
			if c.empty {
				first = ""
			}
			_, ann, bob := pair(t, story(first))
			var want files
			for _, text := range c.his {
				want = story(text)
				bob.save(want)
				settle(want, ann, bob)
			}
			if c.other != "" {
				want = story(c.other)
				ann.save(want)
				settle(want, ann, bob)
			}
			for range 2 { // The editor outlasts a restart, and the answer.
				ann.restart()
				ann.save(story(c.hers))
				ann.awaitHolds(holds{"story.md": client.HoldUndoing})
				ann.discard("story.md")
				settle(want, ann, bob)
			}
			want = story("Breaking.\n\n" + want["story.md"])
			ann.save(want)
			settle(want, ann, bob)
			ann.awaitHolds(holds{})
		})
	}
}

func TestASaveThatCannotWaitIsSentAndThenAskedAbout(t *testing.T) {
	t.Parallel()
	const source, lead = "\nOur source is Robin Example.\n", "Breaking.\n\n"
	for name, c := range map[string]struct{ his, hers string }{
		"it only strikes a name":     {draft + source, draft},
		"she adds a row like his":    {draft + "\n2024-02-07,Port Authority,Acme Dredging Ltd,9100\n", draft + "\n2024-03-09,Port Authority,Acme Dredging Ltd,720\n"},
		"both add a stock sentence":  {draft + "\nThe mayor did not respond to a request for comment.\n", draft + "\nAcme Ltd did not respond to a request for comment.\n"},
		"the rows differ in a word":  {draft + "\n2024-02-07,Port Authority,Acme Dredging Ltd,9100\n", draft + "\n2024-02-07,Port Authority,Acme Dredging Ltd,720\n"},
		"the rows differ in a sign":  {draft + "\nAcme Dredging Ltd,-720,paid\n", draft + "\nAcme Dredging Ltd,720,paid\n"},
		"he adds a rule":             {draft + "\n---\n", draft + denial},
		"he adds a symbol":           {draft + "\n✅\n", draft + "\n❌\n"},
		"he adds a blank line":       {strings.Replace(draft, "sell.", "sell.\n", 1), draft + denial},
		"he takes a blank line out":  {strings.Replace(draft, "sell.\n", "sell.", 1), draft + denial},
		"he marks a line she edits":  {strings.Replace(draft, "voted", "~~voted~~", 1), strings.Replace(draft, "sell", "sell up", 1)},
		"it has most of what he did": {draft + denial + oneMoreLine, draft + denial},
	} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob := pair(t, story(draft))
			bob.save(story(c.his))
			settle(story(c.his), ann, bob)
			for _, text := range []string{c.hers, lead + c.hers} {
				ann.save(story(text))
				settle(story(text), ann, bob)
				ann.restart()
				ann.awaitHolds(holds{"story.md": client.HoldSent})
			}
			if _, err := ann.DiscardFile(t.Context(), ann.dir); err == nil {
				t.Error("an answer for the whole folder took it back")
			}
			ann.discard("story.md")
			settle(story(lead+c.his), ann, bob)
			ann.awaitHolds(holds{})

			bob.awaitHolds(holds{})
			bob.save(story(lead + c.his + "Ask Kim."))
			settle(story(lead+c.his+"Ask Kim."), ann, bob)
			ann.save(story(lead + c.his))
			ann.awaitHolds(holds{"story.md": client.HoldSent})
			ann.allow("story.md")
			ann.awaitHolds(holds{})
			settle(story(lead+c.his), ann, bob)
		})
	}
}

const statement = "\nShe has held the post for nine years, and signed both of the contracts with the dredging firm herself.\n"

// Both paste one statement, so the save has much of his change though its editor never read that.
func TestNoPartOfAChangeProvesThatASaveHasSeenTheRest(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ his, hers string }{
		"a row like hers": {draft + statement + "\nPort Authority,Acme Dredging Ltd,9100\n", draft + statement + "\nPort Authority,Acme Dredging Ltd,720\n"},
		"a mark":          {strings.Replace(draft, "voted", "~~voted~~", 1) + statement, draft + statement},
		"one word":        {draft + statement + denial, draft + statement + strings.Replace(denial, "office", "lawyer", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob := pair(t, story(draft))
			bob.save(story(c.his))
			settle(story(c.his), ann, bob)
			ann.save(story(c.hers))
			ann.awaitHolds(holds{"story.md": client.HoldSent})
		})
	}
}

func TestASaveWithAllOfAColleaguesChangeAsksNothing(t *testing.T) {
	t.Parallel()
	const said = "The council met on Tuesday.\n\nThe mayor said that the budget was sound.\n\nA vote is due in March.\n"
	claimed := strings.Replace(said, "said", "claimed", 1)
	for name, texts := range map[string][]string{
		"she cuts her own line":     {oneMoreLine + draft, oneMoreLine + draft + statement, draft + statement},
		"she adds within his words": {oneMoreLine + draft, oneMoreLine + draft + statement, oneMoreLine + draft + strings.Replace(statement, "nine", "nearly nine", 1)},
		"she uses the word he cut":  {draft + said, draft + claimed, draft + claimed + "\nOn Friday the mayor said he would not resign.\n"},
	} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob := pair(t, story(draft))
			for i, text := range texts {
				[]*desk{ann, bob}[i%2].save(story(text))
				settle(story(text), ann, bob)
			}
			ann.awaitHolds(holds{})
		})
	}
}

func TestASaveThatMakesAColleaguesChangeInAnotherPlaceIsAskedAbout(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ form, old, changed string }{
		"a cell":         {"Okonkwo,clerk,port,%s,on the record\nSilva,clerk,port,%s,on the record\n", "yes", "no"},
		"in one line":    {"Okonkwo says he may%s be named here. Silva says he may%s be named here.\n", "", " not"},
		"a cut":          {"Okonkwo says he may%s be named here. Silva says he may%s be named here.\n", " not", ""},
		"a tick":         {"Do now\n- [%s] Call Okonkwo now\n- [%s] Call Silva now\n", " ", "x"},
		"a stock phrase": {"The mayor\n%sThe union\n%sEnd\n", "", "They did not respond to a request for comment.\n"},
	} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob := pair(t, story(fmt.Sprintf(c.form, c.old, c.old)))
			his := story(fmt.Sprintf(c.form, c.changed, c.old))
			bob.save(his)
			settle(his, ann, bob)
			ann.save(story(fmt.Sprintf(c.form, c.old, c.changed)))
			ann.awaitProblem(client.ProblemHeld, "story.md")
		})
	}
}

func TestWorkingBesideAColleaguesChangeAsksNothing(t *testing.T) {
	_, ann, bob := pair(t, story(draft))
	text := draft
	for i, edit := range [][2]string{
		{"come.\n", "come.\n\n---\n"},
		{"---\n", "---\n\nport,Acme,500\n"},
		{"500\n", "500\nport,Acme,720\n"},
		{"port,Acme,500\n", ""},
		{"voted", "**voted**"},
		{"to sell", "narrowly to sell"},
		{"met.\n\n", "met. "},
		{"board", "whole board"},
	} {
		text = strings.Replace(text, edit[0], edit[1], 1)
		who := []*desk{ann, bob}[i%2]
		who.save(story(text))
		settle(story(text), ann, bob)
		who.awaitHolds(holds{})
	}
}

func TestASaveOverAChangeOfLayoutAloneIsAskedAbout(t *testing.T) {
	word := func(text, style string) files {
		return files{"story.docx": wordFileWith(text, files{"word/styles.xml": "<styles>" + style + "</styles>"})}
	}
	_, ann, bob := pair(t, word(draft, ""))
	bob.save(word(draft, "<strike/>"))
	settle(word(draft, "<strike/>"), ann, bob)
	ann.save(word(draft+denial, ""))
	ann.awaitHolds(holds{"story.docx": client.HoldSent})
}

// wordFileWith returns one with more parts.
func wordFileWith(text string, parts files) string {
	plain := wordFile(text)
	var file strings.Builder
	archive := zip.NewWriter(&file)
	must(0, archive.Copy(must(zip.NewReader(strings.NewReader(plain), int64(len(plain)))).File[0]))
	for name, content := range parts {
		fmt.Fprint(must(archive.Create(name)), content)
	}
	return must(&file, archive.Close()).String()
}

func TestAWordFileBringsBackNothingThatItsTextDoesNotShow(t *testing.T) {
	t.Parallel()
	for part, form := range (files{
		"word/_rels/document.xml.rels": `<Relationships><Relationship Id="h" Target="mailto:%s" TargetMode="External"/></Relationships>`,
		"docProps/core.xml":            `<coreProperties><creator>%s</creator></coreProperties>`,
		"word/comments.xml":            `<comments><comment author="%s"/></comments>`,
		"word/footer1.xml":             `<ftr><p><r><instrText>HYPERLINK %s</instrText></r></p></ftr>`,
		"word/unheard-of.bin":          `saved by %s`,
	}) {
		t.Run(part, func(t *testing.T) {
			word := func(text, name, editor string) files {
				stamps := fmt.Sprintf(`<a><lastModifiedBy>%s</lastModifiedBy><Application>%[1]s's program</Application></a>`, editor)
				return files{"story.docx": wordFileWith(text, files{part: fmt.Sprintf(form, name), "docProps/app.xml": stamps})}
			}
			_, ann, bob := pair(t, word(draft, "robin", "Ann"))
			cut := word(draft, "desk", "Bob")
			bob.save(cut)
			settle(cut, ann, bob)
			ann.save(word(draft+oneMoreLine, "robin", "Ann"))
			ann.awaitHolds(holds{"story.docx": client.HoldUndoing})
			reloaded := word(draft+oneMoreLine, "desk", "Ann")
			ann.save(reloaded)
			settle(reloaded, ann, bob)
		})
	}
}
