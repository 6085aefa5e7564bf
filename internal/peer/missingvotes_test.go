package peer_test

import (
	"bytes"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAPeerWithoutTheVotesDoesNotAnswerWhatALateCutDecides(t *testing.T) {
	testnet.Virtual(t, testAPeerWithoutTheVotesDoesNotAnswerWhatALateCutDecides)
}

func testAPeerWithoutTheVotesDoesNotAnswerWhatALateCutDecides(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo, dan := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo"), testnet.Device(t, "Dan")
	newSpace(t, ana, "desk", host)
	ana.Share(cleo, "desk", client.Write)
	ana.Share(dan, "desk", client.Write)
	ana.Share(ben, "desk", client.Admin)
	offline(ben)
	danOnline := offline(dan)
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk"}))(t)
	must(ben.Revoke(ctx, client.RevokeRequest{Who: cleo.Self.Card, Scope: "desk", Waiting: client.Waiting{NoWait: true}}))(t)
	for _, from := range []*testnet.Peer{ben, ana} {
		var export bytes.Buffer
		wantCode(t, from.ExportRecords(ctx, "desk", &export), "")
		must(dan.ImportRecords(ctx, &export))(t)
	}
	_, err := dan.Can(ctx, cleo.Self.Person, client.Read, "desk")
	wantCode(t, err, client.CodeUnavailable)
	_, err = dan.Who(ctx, "desk")
	wantCode(t, err, client.CodeUnavailable)
	if fresh := must(dan.Graph(ctx, "desk"))(t).Freshness; fresh.Current || !strings.Contains(fresh.Reason, "in time") {
		t.Errorf("the graph is given as %+v", fresh)
	}
	if mayRead(t, dan, ben, "desk") || !mayRead(t, dan, ana, "desk") {
		t.Error("an answer that the late cut does not bear on is wrong")
	}
	danOnline()
	until(t, "the votes to settle it", func() bool {
		answer, err := dan.Can(ctx, cleo.Self.Person, client.Read, "desk")
		return err == nil && answer.Allowed
	})
}
