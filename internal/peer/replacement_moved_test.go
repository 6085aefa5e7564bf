package peer_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

const withSecondSource = sourcedStory + "\nThe second source is Kim Sample.\n"

// wantNowhereOutsideProbe fails if Cat, who is not in the group, finds some words in any version of any document.
func (c *colleagues) wantNowhereOutsideProbe(words string) {
	c.Helper()
	for _, deleted := range []bool{false, true} {
		for _, doc := range must(c.cat.List(c.Context(), "news", client.ListOptions{Deleted: deleted}))(c.T) {
			at := client.Doc{Scope: c.story.Scope, Resource: doc.Resource}
			if texts := strings.Join(c.historyOf(c.cat, at), ""); strings.Contains(texts, words) {
				c.Errorf("someone outside the group reads %q in %s", texts, doc.Path)
			}
		}
	}
}

func TestAnOfflineReplacementFollowsItsStoryIntoAGroup(t *testing.T) {
	const remove, rename = "remove", "rename"
	hers := edited(sourcedStory, "last week", "on Monday")
	merged := edited(withSecondSource, "last week", "on Monday")
	for name, c := range map[string]struct {
		steps   []string
		want    string
		reviews int
	}{
		"once":             {[]string{remove, withSecondSource}, merged, 0},
		"twice":            {[]string{remove, sourcedStory + "\nKim?\n", remove, withSecondSource}, merged, 0},
		"between edits":    {[]string{sourcedStory + "\nKim?\n", remove, sourcedStory + "\nKim!\n", withSecondSource}, merged, 0},
		"and deleted":      {[]string{remove, withSecondSource, remove}, "", 1},
		"beside a renamed": {[]string{remove, "Kim's own story.\n", rename, withSecondSource}, merged, 1},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			n, story := colleaguesIn(t), testnet.Doc("news:story.md")
			n.begin(sourcedStory)
			n.withProbe(n.ben, client.Write)
			time.Sleep(time.Minute)
			var saves []client.Written
			whileOffline(n.ben, func() {
				for _, step := range c.steps {
					switch step {
					case remove:
						must(n.ben.Remove(t.Context(), story, local))(t)
					case rename:
						must(n.ben.Move(t.Context(), story, testnet.Doc("news:other.md"), local))(t)
					default:
						saves = append(saves, n.ben.Write("news:story.md", step, client.Local))
					}
				}
			})
			n.moveIntoProbe()
			n.ana.Write(movedStory, hers, client.Replicated)
			n.ben.Start()
			n.settled(n.ben)
			n.wantNowhereOutsideProbe("Kim")
			n.awaitReview(n.ana, c.reviews)
			n.wantNeverSent(saves)
			if c.want != "" {
				n.ana.AwaitText(movedStory, c.want)
			}
		})
	}
}

func TestAFileThatIsSavedAgainOfflineFollowsItsStoryIntoAGroup(t *testing.T) {
	n := newColleagues(t)
	n.begin(sourcedStory)
	n.withProbe(n.ben, client.Write)
	file := syncedFile(t, n.ben, "news", "story.md")
	inSync := func() bool {
		folder := must(n.ben.Folders(t.Context()))(t)[0]
		return folder.Files == 1 && folder.Pending == 0
	}
	until(t, "the folder to have noted the file", inSync)
	whileOffline(n.ben, func() {
		until(t, "the folder to have started", inSync)
		must(0, os.Remove(file))(t)
		n.awaitPaths(n.ben, "news")
		must(0, os.WriteFile(file, []byte(withSecondSource), 0o644))(t)
		n.ben.AwaitText("news:story.md", withSecondSource)
	})
	n.moveIntoProbe()
	n.ben.Start()
	n.ana.AwaitText(movedStory, withSecondSource)
	until(t, "the file to leave the old place", func() bool { return errorOf(os.Stat(file)) != nil })
	n.wantNeverSent(nil)
	n.awaitPaths(n.cat, "news")
	n.wantNowhereOutsideProbe("Kim")
}
