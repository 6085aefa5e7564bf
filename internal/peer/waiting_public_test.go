package peer_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestAPublicationThatWaitsIsOnNoHost(t *testing.T) {
	n := twoPublishers(t)
	n.whileAlone(func() {
		link := n.publishUnseen("paper:story.md", "Ines told us.").Link
		if written := n.hostsWouldGet(); written > 0 {
			t.Errorf("the hosts will get %d public documents", written)
		}
		if listed := must(n.reporter.Publications(t.Context(), ""))(t); len(listed) != 1 || listed[0].Link != link || listed[0].State != client.Local {
			t.Errorf("its author sees %+v", listed)
		}
	})
}

func TestAWithdrawalEndsAPublicationThatWaits(t *testing.T) {
	const story = "paper/probe:story.md"
	withdraw := func(n paper, doc string) {
		must(n.reporter.Withdraw(n.Context(), client.WithdrawRequest{Doc: testnet.Doc(doc), Wait: client.Local, Timeout: client.Duration(time.Second)}))(n.T)
	}
	for name, c := range map[string]struct {
		wasPublic     bool
		before, after func(paper)
	}{
		"by its public name":           {after: func(n paper) { withdraw(n, "paper/@public:story.md") }},
		"an update by its public name": {wasPublic: true, after: func(n paper) { withdraw(n, "paper/@public:story.md") }},
		"after a pending withdrawal":   {true, func(n paper) { withdraw(n, story) }, func(n paper) { withdraw(n, story) }},
		"though its file is put back": {after: func(n paper) {
			table := n.reporter.Running.Publishing.Unreleased
			backup := table.Get()
			withdraw(n, story)
			for resource, waiting := range backup {
				must(0, table.Put(resource, waiting))(n.T)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n, link := twoPublishers(t), ""
			n.editor.Write(story, "A story.", client.Replicated)
			n.reporter.AwaitText(story, "A story.")
			if c.wasPublic {
				must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(story), Wait: client.Replicated}))(t)
			}
			n.whileAlone(func() {
				if c.before != nil {
					c.before(n)
				}
				link = n.publishUnseen(story, "Ines told us.").Link
				c.after(n)
			})
			n.reporterReturns()
			until(t, "nothing to wait", func() bool {
				for _, u := range n.reporter.Running.Publishing.Unreleased.Get() {
					if u.Down.IsZero() {
						return false
					}
				}
				return true
			})
			if copied, err := n.reporter.PublicCopy(t.Context(), testnet.Doc(story)); err == nil {
				t.Errorf("it has gone up as %+v", copied)
			}
			n.serves(link, "")
		})
	}
}

func TestAPublicationThatWaitsIsFoundWhereItsStoryWasMovedOffline(t *testing.T) {
	const story, moved = "paper:story.md", "paper/probe:story.md"
	for name, c := range map[string]struct {
		then   func(paper)
		public string
	}{
		"withdrawn": {then: func(n paper) {
			must(n.reporter.Withdraw(n.Context(), client.WithdrawRequest{Doc: testnet.Doc(moved), Wait: client.Local}))(n.T)
		}},
		"deleted":        {then: func(n paper) { must(n.reporter.Remove(n.Context(), testnet.Doc(moved), local))(n.T) }},
		"published anew": {func(n paper) { n.publishUnseen(moved, "A clerk told us.") }, "A clerk told us."},
	} {
		t.Run(name, func(t *testing.T) {
			n, link := twoPublishers(t), ""
			n.editor.Write("paper/probe:here.md", "Here.", client.Replicated)
			n.reporter.AwaitText("paper/probe:here.md", "Here.")
			n.whileAlone(func() {
				link = n.publishUnseen(story, "Ines told us.").Link
				must(n.reporter.Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), local))(t)
				if c.then(n); c.public == "" && len(must(n.reporter.Publications(t.Context(), ""))(t)) > 0 {
					t.Error("it still waits")
				}
			})
			n.reporterReturns()
			n.serves(link, c.public)
		})
	}
}

func TestAnOfflineMoveHidesNoWithdrawalFromAPublication(t *testing.T) {
	const story, moved = "paper:story.md", "paper/probe:story.md"
	n, link := twoPublishers(t), ""
	for _, doc := range []string{"paper/probe:here.md", story} {
		n.editor.Write(doc, "Ines told us.", client.Replicated)
		n.reporter.AwaitText(doc, "Ines told us.")
	}
	n.whileAlone(func() {
		must(n.reporter.Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), local))(t)
		link = must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(moved), Wait: client.Local}))(t).Link
	})
	must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(story), Wait: client.Replicated}))(t)
	must(n.editor.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc(story), Wait: client.Replicated}))(t)
	n.reporterReturns()
	until(t, "the reporter to be told", n.isToldItIsNotPublic)
	n.serves(link, "")
}

func TestWithdrawingWhatWaitsIsNotConfirmedOffline(t *testing.T) {
	n := twoPublishers(t)
	n.whileAlone(func() {
		n.publishUnseen("paper:story.md", "Ines told us.")
		_, err := n.reporter.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc("paper:story.md"), Timeout: client.Duration(time.Second)})
		wantCode(t, err, client.CodeTimeout)
	})
}

func TestAStoryWhoseChosenNameIsLostDoesNotGoUpUnderItsOwn(t *testing.T) {
	story := testnet.Doc("paper:Ines.md")
	for name, lose := range map[string]func(paper){
		"its copy is erased": func(n paper) { must(n.editor.Erase(n.Context(), eraseOf("paper/@public:port.md", "")))(n.T) },
		"its publisher has left": func(n paper) {
			must(n.editor.Revoke(n.Context(), client.RevokeRequest{Who: n.reporter.Self.Person, Scope: "paper"}))(n.T)
			must(n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: story}))(n.T)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := twoPublishers(t)
			n.editor.Write(story.String(), "The port paid.", client.Replicated)
			n.reporter.AwaitText(story.String(), "The port paid.")
			must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: story, As: "port.md", Wait: client.Replicated}))(t)
			until(t, "the editor to know of it", func() bool { copied, _ := n.editor.PublicCopy(t.Context(), story); return copied.Path == "port.md" })
			lose(n)
			if again, err := n.editor.Publish(t.Context(), client.PublishRequest{Doc: story}); again.Path != "port.md" {
				wantCode(t, err, client.CodeInvalid)
			}
		})
	}
}

func TestARestoredHomePublishesNothingThatWaited(t *testing.T) {
	n, link := twoPublishers(t), ""
	n.whileAlone(func() { link = n.publishUnseen("paper:story.md", "Ines told us.").Link })
	home, backup := n.reporter.Config.Home, t.TempDir()+"/backup"
	must(0, os.Rename(home, backup))(t)
	must(0, os.CopyFS(home, os.DirFS(backup)))(t)
	n.reporterReturns()
	until(t, "the reporter to be told", n.isToldItIsNotPublic)
	n.serves(link, "")
}

func TestAnOfflinePublicationStandsOnlyOnceItIsAnswered(t *testing.T) {
	story := testnet.Doc("paper:story.md")
	for name, c := range map[string]struct {
		meanwhile func(paper, context.CancelFunc)
		want      string
	}{
		"the host returns": {func(n paper, _ context.CancelFunc) { n.host.Start() }, "Ines told us."},
		"it is cancelled":  {func(_ paper, cancel context.CancelFunc) { cancel() }, ""},
		"the peer stops":   {func(n paper, _ context.CancelFunc) { n.reporter.Stop() }, ""},
		"it is withdrawn": {func(n paper, _ context.CancelFunc) {
			must(n.reporter.Withdraw(n.Context(), client.WithdrawRequest{Doc: story, Wait: client.Local}))(n.T)
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			n := twoPublishers(t)
			n.reporter.Write(story.String(), "Ines told us.", client.Replicated)
			n.host.Stop()
			n.reporter.AwaitStatus("to miss the host", func(s client.Status) bool { return s.Spaces[0].State != client.InSync })
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			ended, service := make(chan error, 1), n.reporter.Running.Publishing
			go func() {
				ended <- errorOf(service.Publish(ctx, client.PublishRequest{Doc: story, Timeout: client.Duration(10 * testnet.Patience)}))
			}()
			var listed []client.Publication
			until(t, "it to wait", func() bool { listed = must(n.reporter.Publications(t.Context(), ""))(t); return len(listed) == 1 })
			c.meanwhile(n, cancel)
			if err := <-ended; (err == nil) != (c.want != "") {
				t.Errorf("the request ends with %v", err)
			}
			if n.reporter.Stop(); n.host.Running == nil {
				n.host.Start()
			}
			n.reporterReturns()
			if waiting := n.reporter.Running.Publishing.Unreleased.Get(); len(waiting) > 0 {
				t.Errorf("%+v still waits", waiting)
			}
			n.serves(listed[0].Link, c.want)
		})
	}
}

func TestErasingAStoryTakesItsNameFromALinkThatAnotherHasTakenOver(t *testing.T) {
	n, ctx, story := newPaper(t), t.Context(), testnet.Doc("paper:Ines.md")
	n.editor.Write(story.String(), "The port paid.", client.Saved)
	n.editor.Write("paper:port.md", "Another story.", client.Saved)
	n.publish(story.String())
	must(n.editor.Withdraw(ctx, client.WithdrawRequest{Doc: story}))(t)
	must(n.editor.Publish(ctx, client.PublishRequest{Doc: story, As: "port.md"}))(t)
	link := must(n.editor.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper:port.md"), Replace: true}))(t).Link
	n.reporter.AwaitText("paper/@public:port.md", "Another story.")
	must(n.editor.Erase(ctx, client.EraseRequest{Doc: story}))(t)
	until(t, "the name to leave the public history", func() bool {
		log, err := n.reporter.Log(ctx, testnet.Doc("paper/@public:port.md"))
		return err == nil && !slices.ContainsFunc(log, func(v client.Version) bool { return v.Path == story.Path })
	})
	n.serves(link, "Another story.")
}

func TestANewKeyStrandsNoPublicationThatWaits(t *testing.T) {
	t.Parallel()
	ctx, hosts, key := t.Context(), testnet.Community(t, 1), identity.NewRecovery()
	desktop, laptop := deviceOf(t, key, hosts), testnet.New(t, peer.InitOptions{})
	newSpace(t, desktop, "paper")
	desktop.Write("paper:story", "A story.", client.Replicated)
	laptop.SetHome(laptop.Config.Home + "-linked")
	request := client.LinkDeviceRequest{Request: must(peer.RequestLink(laptop.Config.Home))(t).String()}
	must(peer.FinishLink(laptop.Config.Home, must(desktop.LinkDevice(ctx, request))(t).Answer, ""))(t)
	laptop.Start().AwaitText("paper:story", "A story.")
	desktop.Stop()
	hosts[0].Stop()

	before := laptop.Self.Device
	must(laptop.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper:story"), Wait: client.Local}))(t)
	must(laptop.Running.Aliases.TakeOwnKey(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
	laptop.Stop()
	if hosts[0].Start(); laptop.Start().Self.Device == before {
		t.Fatal("it has its old key")
	}
	laptop.AwaitStatus("to publish the story, or say that it has not", func(s client.Status) bool {
		return errorOf(laptop.Stat(ctx, testnet.Doc("paper/@public:story"))) == nil || strings.Contains(fmt.Sprint(s.Spaces), "did not become public")
	})
}
