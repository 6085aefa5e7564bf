package web

import (
	"crypto/rand"
	"fmt"
	"io"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestSearchLeavesOutASpaceThatIsCatchingUpAndSaysSo(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	ctx, host, link := t.Context(), testnet.Community(t, 1)[0], &testnet.Network{}
	owner, reader := testnet.Device(t, "Editor", host), testnet.New(t, peer.InitOptions{Name: "Reporter"}, host)
	reader.Config.Network = link
	reader.Start()
	must(owner.CreateSpace(ctx, client.SpaceRequest{Name: "archive"}))(t)
	owner.Write("archive:old.md", "The harbor froze.", client.Saved)
	owner.Share(reader, "archive", client.Read)
	reader.AwaitText("archive:old.md", "The harbor froze.")
	must(reader.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	reader.Write("desk:new.md", "The harbor thawed.", client.Local)
	archive := must(reader.Stat(ctx, testnet.Doc("archive:old.md")))(t).Scope

	reader.Stop()
	for i := range 2000 { // So small that they come with the listing.
		must(owner.Put(ctx, client.Doc{Scope: "archive", Path: fmt.Sprint(i, ".jpg")}, io.LimitReader(rand.Reader, 500), local()))(t)
	}
	owner.Write("archive:last", "", client.Saved)
	lift := link.Throttle(50_000)
	a := serve(t, reader.Start())
	finds := func(hits int, leftOut ...string) func() error {
		return func() error {
			found := must(a.peer.Search(ctx, client.SearchRequest{Query: "harbor", Wait: client.Duration(time.Second)}))(t)
			if len(found.Hits) != hits || len(found.LeftOut) != len(leftOut) || len(leftOut) > 0 && found.LeftOut[0].Scope != leftOut[0] {
				return fmt.Errorf("it found %+v", found)
			}
			return nil
		}
	}
	testnet.Eventually(t, "a search of the desk alone", finds(1, archive))
	lift()
	testnet.Eventually(t, "a search of both", finds(2))
}
