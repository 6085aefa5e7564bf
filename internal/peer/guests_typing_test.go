package peer_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// typeAtOnce has the guest type a text, a colleague another, and the guest a third. No stall of the test counts as a pause, so nothing crosses until the caller tends the share.
func typeAtOnce(t *testing.T, first, colleagues, third string) sharedStory {
	t.Helper()
	s := shareStory(t, client.Write)
	s.editor.Stop()
	s.editor.Config.TypingSlack, s.editor.Config.GuestPauseSlack = time.Hour, time.Hour
	s.editor.Start()
	// The keeper starts in the background, and knows of no typing that came before it did. Once it has passed a text on, it is there.
	s.reporter.Write(storyDoc, sharedText+"\n", client.Saved)
	s.gus.AwaitText(s.copy, sharedText+"\n")
	must(0, retype(t, s.gus, s.copy, first))(t)
	s.reporter.AwaitText(storyDoc, first) // One who types alone is not held up.
	must(0, retype(t, s.reporter, storyDoc, colleagues))(t)
	s.editor.AwaitText(storyDoc, colleagues)
	time.Sleep(time.Second) // Time for a keeper that does not wait to show it.
	wantText(t, s.gus, s.copy, first)
	must(0, retype(t, s.gus, s.copy, third))(t)
	s.editor.AwaitText(s.copy, third)
	time.Sleep(time.Second)
	wantText(t, s.editor, storyDoc, colleagues)
	return s
}

func wantText(t *testing.T, p *testnet.Peer, name, want string) {
	t.Helper()
	if got := string(must(p.ReadAll(t.Context(), testnet.Doc(name), ""))(t)); got != want {
		t.Fatalf("%s reads %q, want %q", name, got, want)
	}
}

// teamsTexts returns those of the story and of its conflict copies.
func (s sharedStory) teamsTexts(t *testing.T) (texts []string) {
	t.Helper()
	for _, doc := range must(s.editor.List(t.Context(), "paper", client.ListOptions{}))(t) {
		if strings.Contains(doc.Path, "story") {
			texts = append(texts, string(must(s.editor.ReadAll(t.Context(), testnet.Doc("paper:"+doc.Path), ""))(t)))
		}
	}
	slices.Sort(texts)
	return texts
}

func TestAGuestAndAColleagueWhoTypeAtOnceAreJoinedAtAPause(t *testing.T) {
	t.Parallel()
	s := typeAtOnce(t, sharedText+"\nFo", "Zero.\n\n"+sharedText+"\nFo", sharedText+"\nFour.")
	s.tend(t)
	want := "Zero.\n\n" + sharedText + "\nFour."
	s.gus.AwaitText(s.copy, want)
	if got := s.teamsTexts(t); !slices.Equal(got, []string{want}) {
		t.Errorf("the team has %q", got)
	}
}

func TestAGuestAndAColleagueWhoTypeInOneSentenceKeepTheirWords(t *testing.T) {
	t.Parallel()
	s, want := typeAtOnce(t, sharedText+"\nFour", sharedText+"\nFour ships", sharedText+"\nFour boats"), sharedText+"\nFour ships boats"
	s.tend(t)
	if got := s.teamsTexts(t); !slices.Equal(got, []string{want}) {
		t.Fatalf("the team has %q", got)
	}
	s.gus.AwaitText(s.copy, want)
}

func TestAGuestAndAColleagueWhoBeginAlikeKeepTheirWords(t *testing.T) {
	t.Parallel()
	s := typeAtOnce(t, sharedText+"\nFour. ", sharedText+"\nFour. The ", sharedText+"\nFour. The ")
	must(0, retype(t, s.gus, s.copy, sharedText+"\nFour. The end."))(t)
	s.editor.AwaitText(s.copy, sharedText+"\nFour. The end.")
	s.tend(t)
	wantText(t, s.editor, storyDoc, sharedText+"\nFour. The The end.")
}

// Every peer has its real pauses here. Whichever end between two saves, and on whichever side the saves meet, the text is the same.
func TestAGuestAndAColleagueGoOnInOneSentenceAfterPauses(t *testing.T) {
	t.Parallel()
	s, text := shareStory(t, client.Write), sharedText
	typist := func(p *testnet.Peer, name string) func(string, time.Time) {
		held := must(p.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(name)}))(t)
		return func(text string, revised time.Time) {
			must(p.SaveTyped(t.Context(), client.TypedSave{
				Doc: client.Doc{Scope: held.Document.Scope, Resource: held.Document.Resource}, Base: held.Base, Origin: held.Origin,
				Text: text, Update: []byte(text), Whole: true, Since: cmp.Or(revised, time.Now()), Revises: !revised.IsZero(),
			}))(t)
		}
	}
	for round, words := range [][2]string{{"Four", "Six"}, {" boats", " ships"}, {" came", " left"}} {
		guest, colleague := typist(s.gus, s.copy), typist(s.reporter, storyDoc)
		if round == 1 { // They meet in the copy.
			colleague(text+words[1], time.Time{})
			s.gus.AwaitText(s.copy, text+words[1])
			guest(text+words[0], time.Time{})
		} else {
			guest(text+words[0], time.Time{})
			colleague(text+words[1], time.Time{})
		}
		text += words[1] + words[0]
		s.gus.AwaitText(s.copy, text)
		s.reporter.AwaitText(storyDoc, text)
	}
	if got := s.teamsTexts(t); !slices.Equal(got, []string{text}) {
		t.Fatalf("the team has %q", got)
	}

	// Revisions of one sentence are joined too, and the typists are told. No stall of the test makes these old.
	guest, colleague := typist(s.gus, s.copy), typist(s.reporter, storyDoc)
	held := must(s.gus.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(s.copy)}))(t)
	guest(strings.Replace(text, "One", "Just One", 1), time.Now().Add(time.Hour))
	colleague(strings.Replace(text, "One", "One more", 1), time.Now().Add(time.Hour))
	text = strings.Replace(text, "One", "Just One more", 1)
	s.gus.AwaitText(s.copy, text)
	s.reporter.AwaitText(storyDoc, text)
	if !must(s.gus.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(s.copy), Base: held.Base, Origin: held.Origin}))(t).Overlap {
		t.Error("the guest is not asked to check the sentence")
	}

	// Those that were made apart are left to a person.
	guest, colleague = typist(s.gus, s.copy), typist(s.reporter, storyDoc)
	hers, his := strings.Replace(text, "Two", "Not Two", 1), strings.Replace(text, "Two", "Only Two", 1)
	guest(hers, time.Now().Add(-time.Hour))
	colleague(his, time.Now())
	until(t, "the team to have both wordings", func() bool { return slices.Equal(s.teamsTexts(t), []string{hers, his}) })
}

func TestAnErasureReachesAGuestWhoIsTyping(t *testing.T) {
	t.Parallel()
	s := typeAtOnce(t, "Two.\n\nThree.\n\nFo", "Zero.\n\nTwo.\n\nThree.\n\nFo", "Two.\n\nThree.\n\nFour!!!")
	log := must(s.reporter.Log(t.Context(), testnet.Doc(storyDoc)))(t)
	at := located(t, s.editor, storyDoc)
	slip := log[slices.IndexFunc(log, func(v client.Version) bool { return v.Size == int64(len(sharedText)) })]
	must(s.editor.Running.Guests.Vault.EraseVersions(t.Context(), at.Scope, at.Resource, []item.ID{must(item.ParseID(slip.Version))(t)}))(t)
	until(t, "the guest to lose the erased version", func() bool {
		return !slices.ContainsFunc(s.stored(t), func(v vault.Revision) bool { return v.Size == slip.Size })
	})
}

func TestAConflictOnAGuestsDeviceTakesNoWordsFromTheTeam(t *testing.T) {
	t.Parallel()
	his, hers := "One.\n\nTwo ships.\n\nThree.\n", "One.\n\nTwo boats.\n\nThree.\n"
	s := shareStory(t, client.Write)
	shared := must(item.ParseID(must(s.gus.Stat(t.Context(), testnet.Doc(s.copy)))(t).Version))(t)
	s.reporter.Write(storyDoc, his, client.Saved)
	s.gus.AwaitText(s.copy, his)
	s.editor.Stop()
	at, v := located(t, s.gus, s.copy), s.gus.Running.Guests.Vault
	passed := must(v.Stat(at.Scope, at.Resource, item.ID{}))(t)
	edit := must(v.Put(t.Context(), at.Scope, vault.Write{Resource: at.Resource, Parents: []item.ID{shared}}, strings.NewReader(hers)))(t)
	must(0, s.gus.Running.Documents.Settler().Join(t.Context(), at.Scope, at.Resource, []item.ID{passed.Version, edit.Version}))(t)
	s.editor.Start()
	until(t, "the team to have both wordings", func() bool { return slices.Equal(s.teamsTexts(t), []string{hers, his}) })
}

func TestAGuestsEditorMakesNoConflictOfWhatWasJustPassedOn(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	s.gus.Stop()
	s.gus.Config.TypingSlack = time.Hour
	s.gus.Start()
	held := must(s.gus.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(s.copy)}))(t)
	s.reporter.Write(storyDoc, sharedText+"Ships", client.Saved)
	s.gus.AwaitText(s.copy, sharedText+"Ships")
	s.editor.Stop()
	doc := client.Doc{Scope: s.group, Resource: held.Document.Resource}
	saved := must(s.gus.SaveTyped(t.Context(), client.TypedSave{Doc: doc, Base: held.Base, Origin: held.Origin, Text: sharedText + "Boats", Update: []byte("Boats"), Whole: true, Since: time.Now()}))(t)
	must(s.gus.Typed(t.Context(), client.TypedRequest{Doc: doc, Base: []string{saved.Version}, Origin: held.Origin}))(t)
	at := located(t, s.gus, s.copy)
	log := must(s.gus.Running.Guests.Vault.Log(at.Scope, at.Resource))(t)
	typed := log[slices.IndexFunc(log, func(v vault.Revision) bool { return v.Typed })]
	for _, v := range log { // After a pause, it is settled in the background.
		if after := v.Written.Sub(typed.Written); v.Action == document.Conflicted && after < 3*time.Second {
			t.Errorf("a conflict was made %v after her save", after)
		}
	}
}

// openEditor returns what saves one text after another, as an editor does that has yet to hear of anyone else's.
func openEditor(t *testing.T, p *testnet.Peer, name string) func(text string) {
	t.Helper()
	held := must(p.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc(name)}))(t)
	doc := client.Doc{Scope: held.Document.Scope, Resource: held.Document.Resource}
	return func(text string) {
		t.Helper()
		save := client.TypedSave{Doc: doc, Base: held.Base, Origin: held.Origin, Text: text, Update: []byte(text), Whole: true, Since: time.Now()}
		held.Base = []string{must(p.SaveTyped(t.Context(), save))(t).Version}
		must(p.Typed(t.Context(), client.TypedRequest{Doc: doc, Base: held.Base, Origin: held.Origin}))(t)
	}
}

func TestAnOpenEditorDoesNotTakeTwoPeoplesLettersForOne(t *testing.T) {
	t.Parallel()
	for _, meetIn := range []string{"the copy", "the original"} {
		t.Run(meetIn, func(t *testing.T) {
			t.Parallel()
			s, begun := shareStory(t, client.Write), sharedText+"The "
			guest, colleague := openEditor(t, s.gus, s.copy), openEditor(t, s.reporter, storyDoc)
			if meetIn == "the copy" {
				colleague(begun)
				s.gus.AwaitText(s.copy, begun)
				guest(begun)
			} else {
				guest(begun)
				s.reporter.AwaitText(storyDoc, begun)
				colleague(begun)
			}
			s.gus.AwaitText(s.copy, begun+"The ")
			s.reporter.AwaitText(storyDoc, begun+"The ")
		})
	}
}

func TestTwoGuestsWhoTypeInOneSentenceKeepTheirWords(t *testing.T) {
	t.Parallel()
	s, text := shareStory(t, client.Write), sharedText
	ida := testnet.Device(t, "ida", s.hosts...)
	befriend(t, s.editor, ida)
	shared := must(s.editor.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(storyDoc), Who: "ida", Level: client.Write}))(t)
	must(ida.Join(t.Context(), shared.Link))(t)
	idasCopy := shared.Group + ":story.md"
	ida.AwaitText(idasCopy, text)
	for _, words := range [][2]string{{"Four boats ", "Six ships "}, {"came ", "came "}} {
		his, hers := openEditor(t, s.gus, s.copy), openEditor(t, ida, idasCopy)
		his(text + words[0])
		ida.AwaitText(idasCopy, text+words[0])
		hers(text + words[1])
		text += words[0] + words[1]
		s.gus.AwaitText(s.copy, text)
		ida.AwaitText(idasCopy, text)
	}
	if got := s.teamsTexts(t); !slices.Equal(got, []string{text}) {
		t.Errorf("the team has %q", got)
	}
}

func TestHeadsThatWereJoinedMeanwhileMakeNoConflict(t *testing.T) {
	t.Parallel()
	s := typeAtOnce(t, sharedText+"\nFour", sharedText+"\nFour ships", sharedText+"\nFour boats")
	s.tend(t)
	at := located(t, s.editor, storyDoc)
	joined := must(s.editor.Running.Guests.Vault.Stat(at.Scope, at.Resource, item.ID{}))(t)
	must(0, s.editor.Running.Documents.Settler().Join(t.Context(), at.Scope, at.Resource, joined.Parents))(t)
	if got := s.teamsTexts(t); !slices.Equal(got, []string{sharedText + "\nFour ships boats"}) {
		t.Errorf("the team has %q", got)
	}
}
