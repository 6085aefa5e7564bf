package peer_test

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/testnet"
)

// A browser's storage that is put back looks as it did, so here the store is left alone.
func TestAPhonesWithdrawalOutlastsARestoreThatItCannotNotice(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	laptop, other := testnet.Device(t, "editor", hosts...), testnet.Device(t, "other", hosts...)
	newSpace(t, laptop, "paper")
	laptop.Write("paper:story", "hers", client.Replicated)
	phone := unstartedDevice(t, laptop, "paper").Start()
	phone.AwaitText("paper:story", "hers")
	invitation := must(phone.Invite(ctx, client.InviteRequest{Scope: "paper"}))(t)
	phone.Stop()
	backup := map[string][]byte{}
	for _, path := range append(must(filepath.Glob(filepath.Join(phone.Config.Home, "*.json")))(t), filepath.Join(phone.Config.Home, home.StoreDir, "mesh", "profile")) {
		backup[path] = must(os.ReadFile(path))(t)
	}
	until(t, "it to read its mail", phone.Start().Running.Self.Registered.Load)
	if _, err := phone.WithdrawInvitation(ctx, invitation.ID); client.CodeOf(err) != client.CodeTimeout {
		wantCode(t, err, "")
	}
	phone.Running.Devices.Life.Poll(ctx, testnet.Patience, phone.Running.ListPublished)
	phone.Stop()
	for path, content := range backup {
		must(0, os.WriteFile(path, content, 0o600))(t)
	}
	phone.Start()
	wantCode(t, joinPatiently(t, other, invitation.Link), client.CodeForbidden)
}
