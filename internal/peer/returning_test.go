package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

const sourcedStory = "We heard it from Robin Example last week.\n\nThe council paid both times.\n\nThe mayor declined to comment on the contract.\n"

// edited returns a text with some pairs of words replaced.
func edited(text string, oldNew ...string) string {
	return strings.NewReplacer(oldNew...).Replace(text)
}

// returning lets Ben save some texts offline after the others have acted, and brings him back. It returns his saves.
func (c *colleagues) returning(others func(), texts ...string) (saves []client.Written) {
	c.ben.Stop()
	others()
	whileOffline(c.ben, func() {
		for _, text := range texts {
			saves = append(saves, c.ben.Write("news:story.md", text, client.Local))
		}
	})
	c.ben.Start()
	return saves
}

// redactAndErase has Ana save a text, and erase the version before it.
func (c *colleagues) redactAndErase(version, text string) {
	c.ana.Write("news:story.md", text, client.Replicated)
	c.eraseVersion(version)
}

func (c *colleagues) eraseVersion(version string) {
	must(c.ana.Erase(c.Context(), client.EraseRequest{Doc: testnet.Doc("news:story.md"), Version: version}))(c.T)
}

// historyOf returns the texts of a document that a peer can read, the newest first.
func (c *colleagues) historyOf(p *testnet.Peer, doc client.Doc) (texts []string) {
	for _, v := range must(p.Log(c.Context(), doc))(c.T) {
		if text, err := p.ReadAll(c.Context(), doc, v.Version); err == nil {
			texts = append(texts, string(text))
		}
	}
	return texts
}

// wantNeverSent fails if the host has some of Ben's saves, once he has nothing left to send.
func (c *colleagues) wantNeverSent(saves []client.Written) {
	c.Helper()
	c.ben.AwaitStatus("all to be saved", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
	for i, save := range saves {
		if holds(c.T, c.host, save.Blobs[0]) {
			c.Errorf("the host has save %d as it was written", i+1)
		}
	}
}

func TestOfflineSavesOfAnErasedVersionAreMadeAgainOnThePresentText(t *testing.T) {
	n := newColleagues(t)
	base := n.begin(sourcedStory)
	redact := func(text string) string { return edited(text, "Robin Example", "a clerk") }
	first := edited(sourcedStory, "declined to comment on the contract", "would not discuss the deal")
	second := edited(first, "both times", "twice")
	saves := n.returning(func() { n.redactAndErase(base, redact(sourcedStory)) }, first, second)

	n.awaitTexts(n.cat, redact(second))
	n.wantNeverSent(saves)
	if texts := n.historyOf(n.cat, testnet.Doc("news:story.md")); !slices.Contains(texts, redact(first)) || strings.Contains(strings.Join(texts, ""), "Robin") {
		t.Errorf("the history is %q", texts)
	}
	if _, err := n.ben.Await(t.Context(), "news", saves[1].Version, client.WriteOptions{Wait: client.Replicated}); err != nil {
		t.Errorf("waiting for the save as it was written: %v", err)
	}
	until(t, "Ben's device to destroy the erased version", func() bool {
		return !strings.Contains(strings.Join(n.historyOf(n.ben, testnet.Doc("news:story.md")), ""), "Robin")
	})
}

func TestAnOfflineEditOfAnErasedCurrentVersionLeavesOutWhatThatAdded(t *testing.T) {
	n := newColleagues(t)
	const added = "Robin Example is the source.\n\n"
	plain := edited(sourcedStory, "Robin Example", "a clerk")
	n.begin(plain)
	base := n.begin(added + plain)
	his := edited(plain, "mayor", "deputy")
	saves := n.returning(func() { n.eraseVersion(base) }, added+his)

	n.awaitTexts(n.cat, his)
	n.wantNeverSent(saves)
}

func TestTheConflictCopyOfAnOfflineEditLacksTheErasedName(t *testing.T) {
	n := newColleagues(t)
	base := n.begin(sourcedStory)
	hers := edited(sourcedStory, "Robin Example", "a clerk", "both times", "twice")
	his := edited(sourcedStory, "both times", "double")
	saves := n.returning(func() { n.redactAndErase(base, hers) }, his)

	until(t, "a conflict copy", func() bool { return len(must(n.cat.List(t.Context(), "news", client.ListOptions{}))(t)) == 2 })
	n.wantNeverSent(saves)
	var all string
	for _, doc := range must(n.cat.List(t.Context(), "news", client.ListOptions{}))(t) {
		all += strings.Join(n.historyOf(n.cat, testnet.Doc("news:"+doc.Path)), "")
	}
	if strings.Contains(all, "Robin") || !strings.Contains(all, "paid double") || !strings.Contains(all, "paid twice") {
		t.Errorf("the story and its copy have %q", all)
	}
}

func TestAnEditThatWasSentBeforeItsBaseWasErasedIsMergedByItsOwnDevice(t *testing.T) {
	n := newColleagues(t)
	base := n.begin(sourcedStory)
	hers, his := edited(sourcedStory, "Robin Example", "a clerk"), edited(sourcedStory, "declined to comment on the contract", "would not discuss the deal")
	n.cat.Stop()
	n.ana.Stop()
	n.ben.Write("news:story.md", his, client.Replicated)
	n.ben.Stop()
	whileOffline(n.ana, func() {
		n.ana.Write("news:story.md", hers, client.Local)
		_, _ = n.ana.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("news:story.md"), Version: base, Waiting: client.Waiting{Timeout: client.Duration(time.Second)}}) // It is pending.
	})
	n.ana.Config.NoSettling = true
	n.ana.Start()
	n.ana.AwaitStatus("all to be saved", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
	n.ben.Start()
	n.awaitTexts(n.ben, edited(his, "Robin Example", "a clerk"))
}

func TestWhatIsWrittenOfflineAfterAMoveIntoAGroupStaysOutOfTheOldPlace(t *testing.T) {
	for name, hers := range map[string]string{
		"unchanged there": sourcedStory,
		"edited there":    edited(sourcedStory, "last week", "on Monday"),
		"a clash there":   edited(sourcedStory, "mayor", "chief"),
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.begin(sourcedStory)
			must(n.ana.CreateGroup(t.Context(), "news/probe"))(t)
			n.ana.Share(n.ben, "news/probe", client.Write)
			first := edited(sourcedStory, "mayor", "deputy")
			saves := n.returning(func() {
				must(n.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/probe:story.md"), client.WriteOptions{Wait: client.Replicated}))(t)
				n.ana.Write("news/probe:story.md", hers, client.Replicated)
			}, first, first+"\nThe second source is Kim Sample.\n")

			until(t, "his words to reach the group", func() bool {
				text, _ := n.ana.ReadAll(t.Context(), testnet.Doc("news/probe:story.md"), "")
				return strings.Contains(string(text), "Kim Sample")
			})
			n.wantNeverSent(saves)
			if old := strings.Join(n.historyOf(n.cat, client.Doc{Scope: n.story.Scope, Resource: n.story.Resource}), ""); strings.Contains(old, "Kim") || strings.Contains(old, "deputy") {
				t.Errorf("someone outside the group reads %q", old)
			}
		})
	}
}

func TestAnOfflineEditBySomeoneOutsideTheGroupIsSavedAtTheOldPlace(t *testing.T) {
	n := newColleagues(t)
	n.begin(sourcedStory)
	must(n.ana.CreateGroup(t.Context(), "news/probe"))(t)
	saves := n.returning(func() {
		must(n.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/probe:story.md"), client.WriteOptions{Wait: client.Replicated}))(t)
	}, sourcedStory+"\nMore.\n")
	n.awaitVersion(n.ana, saves[0].Version)
}

func TestAGuestsOfflineSavesOfAnErasedVersionBothReachTheStory(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	const cut, added = "One.\n\nThree.\n", "\nFour.\n\nFive.\n"
	erased := must(s.editor.Stat(t.Context(), testnet.Doc(storyDoc)))(t).Version
	s.guestWritesApart(sharedText+"\nFour.\n", sharedText+added)
	s.editor.Write(storyDoc, cut, client.Saved)
	must(s.editor.Erase(t.Context(), eraseOf(storyDoc, erased)))(t)
	s.gus.Start()
	s.reporter.AwaitText(storyDoc, cut+added)
	s.gus.AwaitText(s.copy, cut+added)
}

func TestARedactionThatArrivesBetweenADeletionAndItsReplacementIsMergedIn(t *testing.T) {
	n := newColleagues(t)
	n.begin(sourcedStory)
	var cut client.Written
	whileOffline(n.ana, func() {
		cut = n.ana.Write("news:story.md", edited(sourcedStory, "Robin Example", "a clerk"), client.Local)
	})
	must(n.ben.Remove(t.Context(), testnet.Doc("news:story.md"), client.WriteOptions{}))(t)
	n.ana.Start()
	n.awaitVersion(n.ben, cut.Version)
	n.ben.Write("news:story.md", sourcedStory+"\nMore.\n", client.Saved)
	n.cat.AwaitText("news:story.md", edited(sourcedStory, "Robin Example", "a clerk")+"\nMore.\n")
}

func TestAnEditWhoseMoveCrossedAnErasureWaitsForReview(t *testing.T) {
	c := newColleagues(t)
	c.crossOver("edit, mv news/desk:story.md", "erase-version")
	var edit client.Version
	until(t, "a version to wait for review", func() bool { // Two devices may each have kept it.
		waiting := must(c.ana.SetAside(t.Context(), ""))(t)
		if len(waiting) > 0 {
			edit = waiting[0]
		}
		return len(waiting) > 0
	})
	if text := must(c.ana.ReadAll(t.Context(), client.Doc{Scope: edit.Scope, Resource: edit.Resource}, edit.Version))(t); string(text) != snowed(withSource) {
		t.Errorf("she is shown %q", text)
	}
}

func TestTheHistoryOfAFormerConflictCopyListsNoVersionWhoseTextWasErased(t *testing.T) {
	n := newColleagues(t)
	his, own := n.clashed(), testnet.Doc("news:his.md")
	must(n.ana.Move(t.Context(), testnet.Doc("news:"+n.conflictCopy(n.ana).Path), own, client.WriteOptions{}))(t)
	n.eraseVersion(his)
	for _, v := range must(n.ana.Log(t.Context(), own))(t) {
		if _, err := n.ana.ReadAll(t.Context(), own, v.Version); err != nil {
			t.Errorf("%q is listed, and: %v", v.Path, err)
		}
	}
}

func TestAThinnedBaseIsKeptNoLongerThanItTakesToSettleTheWorkOnIt(t *testing.T) {
	const moved = "news/desk:story.md"
	for name, c := range map[string]struct {
		then func(*colleagues)
		doc  string
	}{
		"it merges": {func(*colleagues) {}, "news:story.md"},
		"it has moved": {func(n *colleagues) {
			must(n.ana.Move(n.Context(), testnet.Doc("news:story.md"), testnet.Doc(moved), agreed))(n.T)
		}, moved},
		"it cannot merge": {func(n *colleagues) {
			must(n.ana.Remove(n.Context(), testnet.Doc("news:story.md"), client.WriteOptions{}))(n.T)
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.withDesk()
			n.ana.Share(n.cat, "news/desk", client.Read)
			base, at := must(item.ParseID(n.begin(sourcedStory)))(t), located(t, n.ana, "news:story.md")
			hers := edited(sourcedStory, "Robin Example", "a clerk")
			n.returning(func() {
				n.ana.Write("news:story.md", hers, client.Replicated)
				must(0, n.ana.Running.Documents.Vault.ThinVersions(t.Context(), at.Doc(), []item.ID{base}))(t)
				c.then(n)
				n.ana.Write("news:later.md", "Later.", client.Replicated)
			}, edited(sourcedStory, "mayor", "deputy"))
			until(t, "Ben's device to let the base go", func() bool { return !n.ben.Running.Documents.Node.Reader.Holds(at.Scope.Space, base) })
			if c.doc != "" {
				n.cat.AwaitText(c.doc, edited(hers, "mayor", "deputy"))
			}
		})
	}
}

func TestOfflineSavesThatEndInADeletionAreMadeAgainToo(t *testing.T) {
	const moved, his = "news/desk:story.md", sourcedStory + "\nThe second source is Kim Sample.\n"
	move := func(n *colleagues) {
		must(n.ana.Move(n.Context(), testnet.Doc("news:story.md"), testnet.Doc(moved), agreed))(n.T)
	}
	for name, c := range map[string]struct {
		others  func(n *colleagues, base string)
		unread  string
		reviews int
	}{
		"an erasure": {func(n *colleagues, base string) {
			n.redactAndErase(base, edited(sourcedStory, "Robin Example", "a clerk"))
		}, "Robin", 1},
		"a move": {func(n *colleagues, _ string) { move(n) }, "Kim", 0},
		"a move and an edit": {func(n *colleagues, _ string) {
			move(n)
			n.ana.Write(moved, edited(sourcedStory, "mayor", "deputy"), client.Replicated)
		}, "Kim", 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.withDesk()
			base := n.begin(sourcedStory)
			n.ben.Stop()
			c.others(n, base)
			var save client.Written
			whileOffline(n.ben, func() {
				save = n.ben.Write("news:story.md", his, client.Local)
				must(n.ben.Remove(t.Context(), testnet.Doc("news:story.md"), local))(t)
			})
			n.ben.Start()
			n.awaitPaths(n.ana, "news")
			n.awaitPaths(n.ana, "news/desk", "plan.md")
			n.awaitReview(n.ana, c.reviews)
			n.wantNeverSent([]client.Written{save})
			if old := strings.Join(n.historyOf(n.cat, client.Doc{Scope: n.story.Scope, Resource: n.story.Resource}), ""); strings.Contains(old, c.unread) {
				t.Errorf("the history has %q", old)
			}
		})
	}
}

func TestAnOfflineRedactionHoldsThoughItsBaseWasErasedWithNoNote(t *testing.T) {
	const story = "The tip came from Petrov.\n\nThe files came from robinquill.\n"
	n := newColleagues(t)
	base, at := must(item.ParseID(n.begin(story)))(t), located(t, n.ana, "news:story.md")
	n.returning(func() {
		n.ana.Write("news:story.md", edited(story, "Petrov", "a clerk"), client.Replicated)
		must(n.ana.Running.Documents.Vault.EraseVersions(t.Context(), at.Scope, at.Resource, []item.ID{base}))(t)
		n.ana.Write("news:later.md", "Later.", client.Replicated)
		n.ana.Stop()
	}, edited(story, "robinquill", "a pilot"))
	n.ben.AwaitStatus("all to be saved", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
	n.ben.Stop()
	n.awaitTexts(n.ana.Start(), "Later.", edited(story, "Petrov", "a clerk", "robinquill", "a pilot"))
}

// Ben's editor was open a moment ago, so his device puts the settling off. It is stopped meanwhile, and starts offline.
func TestADeviceThatStopsBeforeItHasSettledStillSendsNoErasedWord(t *testing.T) {
	n := newColleagues(t)
	base, at := n.begin(sourcedStory), located(t, n.ben, "news:story.md")
	hers, his := edited(sourcedStory, "Robin Example", "a clerk"), edited(sourcedStory, "mayor", "deputy")
	n.ben.Stop()
	n.redactAndErase(base, hers)
	var save client.Written
	whileOffline(n.ben, func() {
		doc := client.Doc{Scope: "news", Resource: n.story.Resource}
		save = must(n.ben.SaveTyped(t.Context(), client.TypedSave{Doc: doc, Base: []string{base}, Origin: base, Whole: true, Text: his, Update: []byte("keys"), Since: time.Now()}))(t)
	})
	n.ben.Start()
	until(t, "the erasure to reach Ben", func() bool {
		return len(n.ben.Running.Documents.Node.Eraser.ErasedItems(at.Scope.Space, at.Resource)) > 0
	})
	n.awaitVersion(n.ben, n.stat(n.ana, "news:story.md").Version)
	whileOffline(n.ben, func() {
		n.ben.AwaitText("news:story.md", edited(hers, "mayor", "deputy"))
		n.awaitJoined(n.ben, "news:story.md")
	})
	n.ben.Start()
	n.awaitTexts(n.cat, edited(hers, "mayor", "deputy"))
	n.wantNeverSent([]client.Written{save})
}
