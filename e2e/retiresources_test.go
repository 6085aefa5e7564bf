package e2e

import (
	"testing"

	"harborline/client"
)

func TestRetiringADeviceSucceedsWithSeveralSources(t *testing.T) {
	for _, lost := range []string{"phone", "laptop"} {
		t.Run(lost, func(t *testing.T) {
			_, laptop, source, recovery := withSource(t)
			laptop.run("source", "invite", "second")
			laptop.put("second:welcome", "hello", client.Replicated)
			phone := laptop.link("phone")
			phone.reads("tips:tip", "a tip")
			phone.reads("second:welcome", "hello")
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
