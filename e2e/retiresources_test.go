package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

func TestRetiringADeviceSucceedsWithSeveralSources(t *testing.T) {
	slow.Test(t)
	for _, lost := range []string{"phone", "laptop"} {
		t.Run(lost, func(t *testing.T) {
			_, laptop, source, recovery := withSource(t)
			welcome, link := filepath.Join(t.TempDir(), "welcome"), ask[client.Invitation](laptop, "source", "invite", "--yes", "second").Link
			must(t, os.WriteFile(welcome, []byte("hello"), 0o600))
			emptyHome(t, "second").run("source", "join", link, "--direct", "--send", welcome, patiently)
			laptop.run("source", "invite", "--yes", "unused")
			phone := laptop.link("phone")
			phone.reads("tips:tip", "a tip")
			phone.reads("second:welcome", "hello")
			laptop.put("unused:note", "nobody came", client.Replicated)
			phone.reads("unused:note", "nobody came")
			gone, stays, flags := phone, laptop, []string{}
			if lost == "laptop" {
				gone, stays, flags = laptop, phone, []string{"--recovery-file", recovery}
			}
			device := gone.deviceID()
			stop(gone)
			stays.run(append([]string{"device", "retire", device, "--keep", "all", "--yes"}, flags...)...)
			start(gone)
			gone.hasLost("tips", stays, source)
		})
	}
}
