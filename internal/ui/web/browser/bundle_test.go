//go:build browser

package browser

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestABundleIsMadeAndOpenedInTheApp(t *testing.T) {
	t.Parallel()
	ada, ben := testnet.Device(t, "Ada"), testnet.Device(t, "Ben")
	must(ada.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier", NoHosts: true}))(t)
	ada.Share(ben, "Courier", client.Write)
	ada.AwaitIntroduction(ben, "Courier")
	ben.Stop()
	ada.Write("Courier:dredging.md", story, client.Local)
	b := open(t, ada)
	b.click("Settings")
	b.click("Storage")
	b.click("Make a bundle")
	b.set("who", "Ben")
	b.submit("Download")
	file := filepath.Join(b.downloads, "harborline.bundle")
	testnet.Eventually(t, "the download", func() error { _, err := os.Stat(file); return err })
	ada.Stop()

	b = open(t, ben.Start())
	b.click("Settings")
	b.click("Storage")
	b.see("Open a bundle")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("input[type=file]"), []string{file}))
	b.see("Added 1 version")
	ben.AwaitText("Courier:dredging.md", story)
}
