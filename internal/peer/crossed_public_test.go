package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

// twoPublishers makes the reporter an admin too.
func twoPublishers(t *testing.T) paper {
	n := newPaper(t)
	n.editor.Share(n.reporter, "paper", client.Admin)
	return n
}

// publishForBoth publishes a story, and returns its link once the reporter can update it.
func (n paper) publishForBoth(name, text string) string {
	n.editor.Write("paper:"+name, text, client.Replicated)
	link := n.publish("paper:" + name).Link
	until(n.T, "the reporter to know the copy and its key", func() bool {
		if _, err := n.reporter.PublicCopy(n.Context(), testnet.Doc("paper:"+name)); err != nil {
			return false
		}
		_, err := n.reporter.Publish(n.Context(), client.PublishRequest{Doc: testnet.Doc("paper:" + name), Wait: client.Replicated})
		return err == nil
	})
	n.editor.AwaitText("paper/@public:"+name, text)
	until(n.T, "the editor to have the update", func() bool {
		return len(must(n.editor.Log(n.Context(), testnet.Doc("paper/@public:"+name)))(n.T)) == 2
	})
	return link
}

// whileAlone lets the reporter act with no other peer running, and leaves her device stopped.
func (n paper) whileAlone(act func()) {
	others := []*testnet.Peer{n.host, n.editor, n.intern}
	for _, p := range others {
		p.Stop()
	}
	if n.reporter.Running == nil {
		n.reporter.Start()
	}
	act()
	n.reporter.Stop()
	for _, p := range others {
		p.Start()
	}
}

// publishUnseen writes and publishes a text on the reporter's device alone.
func (n paper) publishUnseen(doc, text string) client.Published {
	n.reporter.Write(doc, text, client.Local)
	return must(n.reporter.Publish(n.Context(), client.PublishRequest{Doc: testnet.Doc(doc), Wait: client.Local}))(n.T)
}

// reporterReturns waits until the host and the editor have all that she did.
func (n paper) reporterReturns() {
	n.reporter.Start().Write("paper:back.md", "Back.", client.Replicated)
	n.editor.AwaitText("paper:back.md", "Back.")
	n.reporter.AwaitStatus("to have sent everything", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
	n.serves(n.publish("paper:back.md").Link, "Back.") // so the host answers outsiders again
}

func TestAWithdrawalWinsOverUpdatesThatHadNotSeenIt(t *testing.T) {
	for name, end := range map[string]func(n paper, doc client.Doc){
		"withdrawn": func(n paper, doc client.Doc) {
			must(n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: doc}))(n.T)
		},
		"erased": func(n paper, doc client.Doc) { must(n.editor.Erase(n.Context(), client.EraseRequest{Doc: doc}))(n.T) },
	} {
		t.Run(name, func(t *testing.T) {
			n, story := twoPublishers(t), testnet.Doc("paper:story.md")
			link := n.publishForBoth(story.Path, "First.")
			n.serves(link, "First.")
			n.reporter.Stop()
			end(n, story)
			n.whileAlone(func() {
				for range 3 {
					n.publishUnseen(story.String(), "Ines told us.")
				}
			})
			n.reporterReturns()
			must(0, n.intern.Unfollow(t.Context(), must(n.intern.Follow(t.Context(), link))(t).Resource))(t)
			n.serves(link, "")
			if public := n.public(); len(public) > 1 {
				t.Errorf("%q are public", public)
			}
		})
	}
}

func TestHostsAndFollowersPickTheSameOfTwoUpdates(t *testing.T) {
	n, story := twoPublishers(t), "paper:story.md"
	link := n.publishForBoth("story.md", "First.")
	var unseen vault.Entry
	n.whileAlone(func() {
		n.publishUnseen(story, "An update.")
		n.publishUnseen(story, "Another.")
		at := located(t, n.reporter, "paper/@public:story.md")
		unseen = must(n.reporter.Running.Publishing.Vault.Stat(at.Scope, at.Resource, [32]byte{}))(t)
	})
	until(t, "the clock to pass those updates", func() bool { return time.Now().Unix() > int64(unseen.Serial) })
	n.editor.Write(story, "A correction.", client.Saved)
	n.publish(story)
	n.serves(link, "A correction.")
	n.reporterReturns()
	n.reporter.AwaitText("paper/@public:story.md", "A correction.")
	until(t, "the follower to be current", func() bool { return !must(n.intern.Follow(t.Context(), link))(t).Stale })
	n.serves(link, "A correction.")
}

func TestAPublicDocumentHasNotItsFilesDate(t *testing.T) {
	n, doc, opts := newPaper(t), testnet.Doc("paper/@public:memo.txt"), confirmed
	opts.Time = time.Date(2017, 7, 14, 0, 0, 0, 0, time.UTC)
	must(n.editor.Put(t.Context(), doc, strings.NewReader("The memo."), opts))(t)
	if shown := must(n.editor.Stat(t.Context(), doc))(t).Time; shown.Year() == 2017 {
		t.Errorf("it is dated %v", shown)
	}
}
