//go:build browser

package browser

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
)

func TestTheInboxEndsTheQuestionsAfterDamageToTheRecordOfDownloads(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.reporter.Write(commented, story, client.Saved)
	n.reporter.AwaitText(commented, story)
	n.reporter.Stop()
	logs, _ := filepath.Glob(filepath.Join(n.reporter.Config.Home, home.HandoutsDir, "*.log"))
	if err := os.Truncate(logs[0], 10); err != nil {
		t.Fatal(err)
	}

	reporter := open(t, n.reporter.Start())
	reporter.click("Inbox")
	reporter.see("The record of downloads and synced files is damaged")
	reporter.click("Stop asking")
	reporter.see("Nothing waits for you")
}
