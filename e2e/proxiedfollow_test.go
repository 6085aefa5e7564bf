package e2e

import (
	"path/filepath"
	"testing"

	"harborline/client"
)

func TestALinkFollowedBehindAProxyStaysOnItsDeviceWhenTheProxyGoes(t *testing.T) {
	hosts, people := network(t, 1, 1)
	host, publisher := hosts[0], people[0]
	publisher.run("space", "create", "paper")
	publish := func(doc string) string {
		publisher.put(doc, doc, client.Replicated)
		return ask[client.Published](publisher, "publish", doc, "--yes").Link
	}
	secret, plain := publish("paper:secret.txt"), publish("paper:plain.txt")

	proxy, key := startProxy(t, map[string]string{host.Address: host.Address}), filepath.Join(t.TempDir(), "recovery")
	laptop, phone := emptyHome(t, "laptop"), emptyHome(t, "phone")
	laptop.run("init", "--name", "sam", "--recovery-file", key)
	laptop.serve("--peer", host.Card, "--proxy", proxy.Addr().String())
	laptop.answers(0, "", "follow", secret)
	stop(laptop)
	laptop.serve("--proxy", "off")
	laptop.answers(0, "", "follow", plain)

	phone.run("recover", key, "--peer", host.Card)
	phone.serve()
	phone.answers(0, "plain.txt", "follow", "list")
	phone.refuses("does not follow", "follow", "stop", secret)
}
