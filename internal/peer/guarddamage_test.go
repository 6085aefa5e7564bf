package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestADamagedRecordOfDownloadsAsksUntilTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	rita, editor := testnet.Device(t, "rita", hosts...), testnet.Device(t, "editor", hosts...)
	newSpace(t, rita, "paper")
	must(rita.CreateGroup(ctx, "paper/desk"))(t)
	rita.Share(editor, "paper", client.Read)
	const text = "The clerk is called Ines."
	rita.Write("paper/desk:clerk", text, client.Local)
	rita.AwaitText("paper/desk:clerk", text)
	rita.Stop()
	log := must(filepath.Glob(filepath.Join(rita.Config.Home, home.HandoutsDir, "*.log")))(t)[0]
	stored := must(os.ReadFile(log))(t)
	stored[len(stored)-1] ^= 1
	must(0, os.WriteFile(log, stored, 0o600))(t)

	complains := func() bool {
		return slices.ContainsFunc(must(rita.Status(ctx))(t).Problems, func(p string) bool { return strings.Contains(p, "--accept-loss") })
	}
	for range 2 {
		rita.Stop()
		rita.Start()
		_, err := rita.Put(ctx, testnet.Doc("paper:clerk"), strings.NewReader(text), local)
		wantCode(t, err, client.CodeHeld)
		_, err = rita.Import(ctx, "paper", func(yield func(client.File, error) bool) {
			yield(client.File{Path: "clerk", Size: int64(len(text)), Content: strings.NewReader(text)}, nil)
		}, local)
		if wantCode(t, err, client.CodeHeld); !complains() {
			t.Error("the status is silent")
		}
	}
	rita.Write("paper/desk:copy", text, client.Local) // Nobody else reads that.

	must(0, rita.AcceptLoss(ctx))(t)
	for _, doc := range []string{"paper:at once", "paper:after a restart"} {
		if rita.Write(doc, "Ships wait outside the harbour.", client.Local); complains() {
			t.Error("the status still complains")
		}
		rita.Stop()
		rita.Start()
	}
}

func TestARecordOfDownloadsThatIsMissingOrOldAsksUntilTheLossIsAccepted(t *testing.T) {
	for _, how := range []string{"missing", "restored"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			ctx, hosts := t.Context(), testnet.Community(t, 1)
			rita, editor := testnet.Device(t, "rita", hosts...), testnet.Device(t, "editor", hosts...)
			newSpace(t, rita, "paper")
			must(rita.CreateGroup(ctx, "paper/desk"))(t)
			rita.Share(editor, "paper", client.Read)
			const text = "The clerk is called Ines."
			rita.Write("paper/desk:clerk", text, client.Saved)
			putBack := snapshotHome(t, rita) // from before the first download
			rita.AwaitText("paper/desk:clerk", text)
			if rita.Stop(); how == "restored" {
				putBack()
			} else {
				must(0, os.RemoveAll(filepath.Join(rita.Config.Home, home.HandoutsDir)))(t)
			}
			for range 2 {
				rita.Stop()
				rita.Start()
				_, err := rita.Put(ctx, testnet.Doc("paper:clerk"), strings.NewReader(text), local)
				wantCode(t, err, client.CodeHeld)
			}
			if problems := strings.Join(must(rita.Status(ctx))(t).Problems, "\n"); !strings.Contains(problems, how) {
				t.Errorf("the status does not give the cause: %s", problems)
			}
			must(0, rita.AcceptLoss(ctx))(t)
			rita.Stop()
			rita.Start()
			rita.Write("paper:ships", "Ships wait outside the harbour.", client.Local)
		})
	}
}

func TestSealingAHomeOrWipingItsStoreIsNoLossOfDownloads(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	rita := testnet.Device(t, "rita")
	newSpace(t, rita, "own")
	must(rita.AddFolder(t.Context(), t.TempDir(), "own"))(t)
	for _, next := range []home.Passphrase{"ships wait outside the harbour", ""} {
		rita.Wipe()
		must(0, must(home.Open(rita.Config.Home))(t).SetPassphrase(rita.Config.Passphrase, next))(t)
		rita.Config.Passphrase = next
		rita.Start()
		if problems := strings.Join(must(rita.Status(t.Context()))(t).Problems, "\n"); strings.Contains(problems, "--accept-loss") {
			t.Fatal(problems)
		}
	}
}
