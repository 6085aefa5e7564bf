package peer_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// decider is a person whose recovery secret the test has.
type decider struct {
	*testnet.Peer
	secret string
}

func newDecider(t *testing.T, name string, hosts ...*testnet.Peer) decider {
	key := identity.NewRecovery()
	p := testnet.New(t, peer.InitOptions{Name: name, Recovery: key}, hosts...)
	p.Config.ReviewEvery = 50 * time.Millisecond
	if p.Start(); len(hosts) > 0 {
		p.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	}
	return decider{p, key.Secret()}
}

func (d decider) propose(t *testing.T, req client.OwnersRequest) client.OwnerChange {
	t.Helper()
	req.Recovery, req.Waiting = d.secret, patiently
	return must(d.ProposeOwners(t.Context(), req))(t)
}

func (d decider) approve(t *testing.T, text, heir string) string {
	t.Helper()
	return must(d.ApproveOwners(t.Context(), client.ApprovalRequest{Text: text, Heir: heir, Recovery: d.secret}))(t).Text
}

func (d decider) apply(t *testing.T, texts ...string) (client.OwnerChange, error) {
	return d.ApplyOwners(t.Context(), client.ApplyRequest{Texts: texts, Recovery: d.secret, Waiting: patiently})
}

func awaitOwners(t *testing.T, p *testnet.Peer, space string, want ...decider) {
	t.Helper()
	var people []string
	for _, d := range want {
		people = append(people, d.Self.Person)
	}
	slices.Sort(people)
	until(t, p.Self.Name+" to know the owners", func() bool {
		now, err := p.Owners(t.Context(), space)
		return err == nil && slices.Equal(now.Owners, people)
	})
}

func TestOwnersComeAndGoByTheirOwnMajority(t *testing.T) {
	testnet.Virtual(t, testOwnersComeAndGoByTheirOwnMajority)
}

func testOwnersComeAndGoByTheirOwnMajority(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	befriend(t, ben.Peer, ana.Peer)
	space := newSpace(t, ana.Peer, "old name", hosts...).Space
	must(ana.Rename(ctx, space, "desk"))(t)
	must(ana.CreateGroup(ctx, "desk/legal"))(t)
	first := ana.Write("desk/legal:memo", "first", client.Replicated)
	ana.Write("desk/legal:memo", "second", client.Replicated)

	for code, req := range map[client.Code]client.OwnersRequest{
		client.CodeForbidden: {Add: []string{ben.Self.Card}}, // a device alone, which may be stolen
		client.CodeInvalid:   {Remove: []string{"me"}, Recovery: ana.secret},
		client.CodeExists:    {Add: []string{"me"}, Recovery: ana.secret},
		client.CodeNotFound:  {Remove: []string{ben.Self.Card}, Recovery: ana.secret},
	} {
		req.Space = space
		_, err := ana.ProposeOwners(ctx, req)
		wantCode(t, err, code)
	}
	_, err := ana.ProposeOwners(ctx, client.OwnersRequest{Space: space, Add: []string{hosts[0].Self.Card}, Recovery: ana.secret})
	wantCode(t, err, client.CodeInvalid)

	if added := ana.propose(t, client.OwnersRequest{Space: space, Add: []string{ben.Self.Card}}); !added.Confirmation.Confirmed {
		t.Fatalf("adding: %+v", added)
	}
	ben.AwaitText("desk/legal:memo", "second")
	ben.Write("desk:by-ben", "under the first seat", client.Replicated)

	// Neither of two can put the other out.
	asked := ben.propose(t, client.OwnersRequest{Space: space, Remove: []string{ana.Self.Card}})
	overtaken := ana.propose(t, client.OwnersRequest{Space: space, Remove: []string{ben.Self.Card}})
	_, err = ben.apply(t, asked.Text)
	wantCode(t, err, client.CodeForbidden)
	_, err = ana.apply(t, ana.approve(t, asked.Text, ""))
	wantCode(t, err, client.CodeForbidden)
	_, err = ben.apply(t, asked.Text, overtaken.Text)
	wantCode(t, err, client.CodeInvalid)
	late := ben.approve(t, overtaken.Text, "")

	must(ben.apply(t, "She wrote:\n> "+ana.approve(t, asked.Text, "")+"\nGood luck"))(t)
	awaitOwners(t, hosts[0], space, ben)
	if _, err = ana.apply(t, late); err == nil {
		awaitPending(ana.Peer, true) // she had not heard, and the hosts hold it out
	}
	ben.Write("desk/legal:memo", "third", client.Replicated)
	awaitOwners(t, hosts[0], space, ben)
	if history := must(ben.Log(ctx, testnet.Doc("desk/legal:memo")))(t); len(history) != 3 || history[2].Version != first.Version {
		t.Errorf("the history is %+v", history)
	}
	if answer := must(ben.Can(ctx, ana.Self.Person, client.Read, "desk"))(t); answer.Allowed || answer.Rules != 4 || !strings.Contains(answer.Why, "no longer an owner") {
		t.Errorf("of Ana: %+v", answer)
	}
	if erased := must(ben.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "desk/legal", Waiting: patiently}))(t); !erased.Confirmed {
		t.Errorf("a new owner's deletion: %+v", erased)
	}
}

func TestAnOwnerWhoComesBackWritesAgainAndRevivesNothing(t *testing.T) {
	testnet.Virtual(t, testAnOwnerWhoComesBackWritesAgainAndRevivesNothing)
}

func testAnOwnerWhoComesBackWritesAgainAndRevivesNothing(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	befriend(t, ana.Peer, ben.Peer)
	space := must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", Hosts: []string{hosts[0].Self.Card}, Trustees: client.Quorum{People: []string{ben.Self.Card}}}))(t).Space
	ana.Share(ben.Peer, "desk", client.Write)
	ana.Write("desk:story", "honest", client.Replicated)
	ben.AwaitText("desk:story", "honest")
	if asked := ana.propose(t, client.OwnersRequest{Space: space, Trustees: &client.Quorum{}}); asked.Record != "" {
		t.Fatalf("an owner dismissed the trustee: %+v", asked)
	}
	ana.Stop()
	ben.propose(t, client.OwnersRequest{Space: space, Remove: []string{ana.Self.Person}, Add: []string{"me"}})
	ben.Stop()
	hosts[0].Stop()
	ana.Start().Write("desk:story", "backdated", client.Local)
	stranger := testnet.New(t, peer.InitOptions{Name: "Stranger"})
	must(ana.Grant(ctx, client.GrantRequest{Who: stranger.Self.Card, Scope: space, Level: client.Admin, Quiet: true}))(t)
	hosts[0].Start()
	ben.Start()
	until(t, "the edit to be set aside", func() bool {
		doc, err := ben.Stat(ctx, testnet.Doc("desk:story"))
		return err == nil && doc.SetAside > 0
	})

	ben.propose(t, client.OwnersRequest{Space: space, Add: []string{ana.Self.Card}})
	awaitOwners(t, ana.Peer, space, ana, ben)
	ana.AwaitText("desk:story", "honest")
	ana.Write("desk:later", "under the new seat", client.Replicated)
	for range 2 {
		ben.AwaitText("desk:later", "under the new seat")
		ben.AwaitText("desk:story", "honest")
		awaitAnswer(t, ben.Peer, stranger.Self.Person, space, false)
		ben.Stop()
		ben.Start()
	}
}

// A founder was once all that it took, and can sign a second succession to the genesis.
func TestAReplacedFounderCannotUnseatTheSuccessorThroughAMember(t *testing.T) {
	testnet.Virtual(t, testAReplacedFounderCannotUnseatTheSuccessorThroughAMember)
}

func testAReplacedFounderCannotUnseatTheSuccessorThroughAMember(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben, cat := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...), newDecider(t, "Cat", hosts...)
	space := newSpace(t, ana.Peer, "desk", hosts...).Space
	ana.Share(ben.Peer, "desk", client.Admin)
	ana.Share(cat.Peer, "desk", client.Write)
	ana.propose(t, client.OwnersRequest{Space: space, Remove: []string{"me"}, Add: []string{ben.Self.Card}})
	awaitOwners(t, ben.Peer, space, ben)
	awaitOwners(t, cat.Peer, space, ben)

	key, id := must(identity.ParseRecovery([]byte(ana.secret)))(t), must(authority.ParseSpaceID(space))(t)
	draft := authority.Draft{Kind: authority.KindSuccession, Space: id, Follows: []authority.RecordID{authority.RecordID(id)}, Owners: []identity.PersonID{key.Person()}}
	draft.Approvals = []authority.Approval{must(draft.Sign(key))(t).Approve(key)}
	hosts[0].Stop() // Or its vote settles the matter at once.
	must(cat.ImportRecords(ctx, strings.NewReader(base64.StdEncoding.EncodeToString(draft.Encode(key))+"\n")))(t)
	if now := must(cat.Owners(ctx, space))(t); !now.Contested || len(now.Owners) > 0 {
		t.Fatalf("with both rivals: %+v", now)
	}
	hosts[0].Start()
	awaitOwners(t, cat.Peer, space, ben)

	var held []client.LateCut
	until(t, "the rival to wait for review", func() bool {
		held, _ = ben.LateCuts(ctx, space)
		return len(held) == 1 && held[0].Held
	})
	must(ben.ReviewLateCut(ctx, client.LateCutReview{Space: space, Record: held[0].Record}))(t)
	ben.Write("desk:after", "still the owner", client.Replicated)
	awaitOwners(t, hosts[0], space, ben)
	awaitOwners(t, ben.Peer, space, ben)
}

func TestASpaceWithoutHostsIsHandedOverWithItsDocuments(t *testing.T) {
	testnet.Virtual(t, testASpaceWithoutHostsIsHandedOverWithItsDocuments)
}

func testASpaceWithoutHostsIsHandedOverWithItsDocuments(t *testing.T) {
	ana, ben := newDecider(t, "Ana"), newDecider(t, "Ben")
	space := must(ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk", NoHosts: true}))(t).Space
	ana.Write("desk:before", "from before Ben", client.Local)
	_, err := ana.ProposeOwners(t.Context(), client.OwnersRequest{Space: space, Remove: []string{"me"}, Add: []string{ben.Self.Card}, Recovery: ana.secret})
	wantCode(t, err, client.CodeInvalid) // Ben would have no key
	ana.Share(ben.Peer, "desk", client.Admin)
	ben.AwaitText("desk:before", "from before Ben")
	ana.Write("desk:story", "by the founder", client.Saved)
	must(ana.ProposeOwners(t.Context(), client.OwnersRequest{
		Space: space, Remove: []string{"me"}, Add: []string{ben.Self.Card}, Recovery: ana.secret, Waiting: client.Waiting{NoWait: true},
	}))(t)
	awaitOwners(t, ben.Peer, space, ben)
	ben.AwaitText("desk:before", "from before Ben")
	ben.AwaitText("desk:story", "by the founder")
}

func TestTrusteesPassASourcesSpaceOnAndNobodysKeyIsSeen(t *testing.T) {
	testnet.Virtual(t, testTrusteesPassASourcesSpaceOnAndNobodysKeyIsSeen)
}

func testTrusteesPassASourcesSpaceOnAndNobodysKeyIsSeen(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	rita, ann, bob, heir := newDecider(t, "Rita", hosts...), newDecider(t, "Ann", hosts...), newDecider(t, "Bob", hosts...), newDecider(t, "Hana", hosts...)
	source, _ := admitSource(t, rita.Peer, "tips")
	source.Stop()
	_, err := rita.ProposeOwners(ctx, client.OwnersRequest{Space: "tips", Add: []string{heir.Self.Card}, Recovery: rita.secret})
	wantCode(t, err, client.CodeForbidden)
	naming := client.OwnersRequest{Space: "tips", Trustees: &client.Quorum{People: []string{ann.Self.Card, bob.Self.Card, heir.Self.Card}}}
	void := rita.propose(t, naming).Shares
	named := rita.propose(t, naming)
	if log := must(rita.AccessLog(ctx, "tips"))(t); log[len(log)-1].Text != "New trustees were named" {
		t.Errorf("the log ends with %+v", log[len(log)-1])
	}
	rita.Write("tips:question", "who signed it?", client.Replicated)
	rita.Stop()

	passed := func(shares []client.TrusteeShare) []string {
		return []string{ann.approve(t, shares[0].Text, heir.Self.Card), bob.approve(t, shares[1].Text, heir.Self.Card)}
	}
	good, old := passed(named.Shares), passed(void)
	for _, texts := range [][]string{{good[0]}, {good[0], good[0]}, {good[0], named.Shares[1].Text}, old} {
		_, err := heir.apply(t, texts...)
		wantCode(t, err, client.CodeForbidden)
	}
	_, err = heir.apply(t, good[0], old[1])
	wantCode(t, err, client.CodeInvalid)

	taken := must(heir.apply(t, strings.Join(good, "\n")))(t)
	if len(taken.Owners) != 1 || taken.Standby != "" || !taken.Confirmation.Confirmed || aliasHomes(t, heir.Peer) != 1 {
		t.Errorf("after the takeover: %+v", taken)
	}
	heir.AwaitText("tips:tip", "a tip")
	heir.AwaitText("tips:question", "who signed it?")
	_, err = ann.apply(t, named.Shares[0].Text, bob.approve(t, named.Shares[1].Text, ann.Self.Card))
	wantCode(t, err, client.CodeForbidden)

	heir.Stop()
	later := heir.Start().Write("tips:reply", "a colleague has taken over", client.Replicated)
	source.Start().AwaitText("tips:reply", "a colleague has taken over")
	source.Write("tips:more", "a second tip", client.Saved)
	heir.AwaitText("tips:more", "a second tip")
	rita.Start()
	until(t, "Rita's alias to be out", func() bool {
		// By its ID: she loses the space's name with the space, which may be before she has read it since her start.
		_, err := rita.Stat(ctx, testnet.Doc(taken.Space+":tip"))
		return client.CodeOf(err) == client.CodeForbidden
	})
	if holds(t, rita.Peer, later.Blobs[0]) {
		t.Error("Rita was sent what was written afterwards")
	}
	source.Stop()
	for _, d := range []decider{rita, ann, bob, heir} { // the source has all the records
		wantNotOnDisk(t, source.Config.Home, d.Self.Name+`"`, d.Self.Person, rawID(t, d.Self.Person), rawID(t, d.Self.Device))
	}
}

func TestOffboardingReportsWhatItCannotEndOrConfirm(t *testing.T) {
	testnet.Virtual(t, testOffboardingReportsWhatItCannotEndOrConfirm)
}

func testOffboardingReportsWhatItCannotEndOrConfirm(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 2)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	cat := testnet.New(t, peer.InitOptions{Name: "Cat"})
	for _, req := range []client.SpaceRequest{{Name: "owned", Owners: []string{ben.Self.Card}}, {Name: "trusted", Trustees: client.Quorum{People: []string{ben.Self.Card}}}} {
		req.Hosts = []string{hosts[0].Self.Card}
		must(ana.CreateSpace(ctx, req))(t)
	}
	for i, name := range []string{"near", "away"} {
		newSpace(t, ana.Peer, name, hosts[i])
		ana.Share(ben.Peer, name, client.Write)
		must(ben.Grant(ctx, client.GrantRequest{Who: cat.Self.Card, Scope: name, Level: client.Read, Quiet: true}))(t)
		awaitAnswer(t, ana.Peer, cat.Self.Person, name, true)
	}
	for _, who := range []string{"me", hosts[0].Self.Card} {
		_, err := ana.Offboard(ctx, client.OffboardRequest{Who: who})
		wantCode(t, err, client.CodeInvalid)
	}
	hosts[1].Stop()

	done, err := ana.Offboard(ctx, client.OffboardRequest{Who: ben.Self.Card, KeepInvitees: true, OnlyMine: true, Waiting: client.Waiting{Timeout: client.Duration(100 * time.Millisecond)}})
	wantCode(t, err, client.CodeTimeout)
	if len(done.Spaces) != 4 || !done.Left || done.Spaces[0].Confirmation.Confirmed || !done.Spaces[2].Remaining[0].Owner || !done.Spaces[3].Trustee {
		t.Fatalf("the report is %+v", done)
	}
	for _, name := range []string{"near", "away"} {
		awaitAnswer(t, ana.Peer, ben.Self.Person, name, false)
		awaitAnswer(t, ana.Peer, cat.Self.Person, name, true)
	}
}

func TestAnApproverIsShownWhatAReplacementCosts(t *testing.T) {
	testnet.Virtual(t, testAnApproverIsShownWhatAReplacementCosts)
}

func testAnApproverIsShownWhatAReplacementCosts(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	newSpace(t, ana.Peer, "desk", hosts...)
	legal := must(ana.CreateGroup(ctx, "desk/legal"))(t)
	ana.Share(ben.Peer, "desk", client.Write)
	asked := ben.propose(t, client.OwnersRequest{Space: "desk", Remove: []string{ana.Self.Person}, Add: []string{"me"}})
	if len(asked.Stranded) > 0 {
		t.Errorf("a writer is told who is in a closed group: %+v", asked)
	}
	cat := testnet.New(t, peer.InitOptions{Name: "Cat"})
	since := must(ana.Grant(ctx, client.GrantRequest{Who: cat.Self.Card, Scope: "desk", Level: client.Read, Quiet: true}))(t)
	shown := must(ana.ApproveOwners(ctx, client.ApprovalRequest{Text: asked.Text, DryRun: true}))(t)
	if !slices.Equal(shown.Stranded, []string{legal.Scope}) || len(shown.Ended) != 1 || shown.Ended[0].Grant != since.Grant || shown.Text != "" {
		t.Errorf("the owner is shown %+v", shown)
	}
	awaitAnswer(t, ben.Peer, cat.Self.Person, "desk", true)
	must(ben.apply(t, ana.approve(t, asked.Text, "")))(t)
	awaitAnswer(t, ben.Peer, cat.Self.Person, "desk", false)
}

func TestAChangeOfOwnersNeedsTheHostsOrSaysSo(t *testing.T) {
	testnet.Virtual(t, testAChangeOfOwnersNeedsTheHostsOrSaysSo)
}

func testAChangeOfOwnersNeedsTheHostsOrSaysSo(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	newSpace(t, ana.Peer, "desk", hosts...)
	ana.Write("desk:a", "text", client.Replicated)
	ana.Stop()
	hosts[0].Stop()
	ana.Start()
	req := client.OwnersRequest{Space: "desk", Add: []string{ben.Self.Card}, Recovery: ana.secret, Waiting: client.Waiting{Timeout: client.Duration(time.Millisecond)}}
	_, err := ana.ProposeOwners(ctx, req)
	wantCode(t, err, client.CodeUnavailable)
	req.Offline = true
	_, err = ana.ProposeOwners(ctx, req)
	wantCode(t, err, client.CodeTimeout)
	if pending := must(ana.Status(ctx))(t).Spaces[0].Pending; len(pending) != 1 || pending[0].Kind != client.PendingOwners {
		t.Errorf("pending: %+v", pending)
	}
	hosts[0].Start()
	awaitPending(ana.Peer, false)
}

func TestALimitOnHistoryStaysEndedWhenItsOwnerComesBack(t *testing.T) {
	testnet.Virtual(t, testALimitOnHistoryStaysEndedWhenItsOwnerComesBack)
}

func testALimitOnHistoryStaysEndedWhenItsOwnerComesBack(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	befriend(t, ana.Peer, ben.Peer)
	space := must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", Hosts: []string{hosts[0].Self.Card}}))(t).Space
	ana.Share(ben.Peer, "desk", client.Admin)
	keeps := func(days int, on ...decider) {
		t.Helper()
		for _, p := range on {
			until(t, fmt.Sprint("a limit of ", days), func() bool { limit, err := p.Retention(ctx, space); return err == nil && limit.Days == days })
		}
	}
	must(ana.SetRetention(ctx, client.Retention{Space: space, Days: 1}))(t)
	keeps(1, ben)
	ana.propose(t, client.OwnersRequest{Space: space, Remove: []string{ana.Self.Person}, Add: []string{ben.Self.Card}})
	awaitOwners(t, ben.Peer, space, ben)
	keeps(0, ben)

	ben.propose(t, client.OwnersRequest{Space: space, Add: []string{ana.Self.Card}})
	awaitOwners(t, ana.Peer, space, ana, ben)
	ben.Write("desk:later", "for good", client.Saved)
	ana.AwaitText("desk:later", "for good")
	keeps(0, ana, ben)

	must(ana.SetRetention(ctx, client.Retention{Space: space, Days: 1}))(t)
	keeps(1, ana, ben)
}
