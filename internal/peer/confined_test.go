package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestAConfinedDeviceLearnsOfNothingButItsSpaces(t *testing.T) {
	t.Parallel()
	host, ctx := testnet.Community(t, 1)[0], t.Context()
	laptop, colleague := testnet.Device(t, "reporter", host), testnet.Device(t, "colleague", host)
	for _, name := range []string{"paper", "payroll"} {
		must(laptop.CreateSpace(ctx, client.SpaceRequest{Name: name}))(t)
	}
	must(laptop.AddContact(ctx, "colleague", colleague.Self.Card))(t)
	must(laptop.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	phone := testnet.New(t, peer.InitOptions{})
	phone.Config.Home += "-linked"
	phone.Client = client.New(phone.Config.Home)
	request := must(peer.RequestLink(phone.Config.Home))(t).String()
	if _, err := laptop.LinkDevice(ctx, client.LinkDeviceRequest{Request: request, Spaces: []string{"tips"}}); err == nil {
		t.Error("a source's space was chosen")
	}
	must(peer.FinishLink(phone.Config.Home, must(laptop.LinkDevice(ctx, client.LinkDeviceRequest{Request: request, Spaces: []string{"paper"}}))(t).Answer, ""))(t)
	laptop.Write("paper:a", "first", client.Saved)
	phone.Start().AwaitText("paper:a", "first")
	phone.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	testnet.Eventually(t, "the laptop to know the phone", func() error { return laptop.RenameDevice(ctx, must(phone.Identity(ctx))(t).Device, "phone") })

	// All that follows is done by peers whose card has the phone.
	laptop.Self = must(laptop.Identity(ctx))(t)
	must(laptop.InviteSource(ctx, client.SourceRequest{Name: "later", Confirmed: true}))(t)
	must(colleague.CreateSpace(ctx, client.SpaceRequest{Name: "probe"}))(t)
	link := colleague.Share(laptop, "probe", client.Read).Link
	colleague.AwaitStatus("to post its notice", func(s client.Status) bool { return s.Outbox == 0 })
	phone.Stop()
	phone.Start().AwaitStatus("to read its mail", func(s client.Status) bool { return s.Attached })
	phone.Write("paper:b", "second", client.Saved)
	laptop.AwaitText("paper:b", "second")
	if s := must(phone.Status(ctx))(t); len(s.Spaces) != 1 || s.Notices+len(must(phone.Contacts(ctx))(t))+aliasHomes(t, phone) > 0 {
		t.Errorf("the phone has learned more: %+v", s)
	}
	_, creating := phone.CreateSpace(ctx, client.SpaceRequest{Name: "own"})
	_, joining := phone.Join(ctx, link)
	_, inviting := phone.InviteSource(ctx, client.SourceRequest{Confirmed: true})
	_, linking := phone.LinkDevice(ctx, client.LinkDeviceRequest{Request: must(peer.RequestLink(t.TempDir()))(t).String()})
	for i, err := range []error{creating, joining, inviting, linking} {
		if client.CodeOf(err) != client.CodeForbidden {
			t.Errorf("request %d: %v", i, err)
		}
	}
}
