package peer_test

import (
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
	"harborline/tools/testnet"
)

func (b *logBuffer) has(text string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Contains(b.text.String(), text)
}

func hasMetric(p *testnet.Peer, line string) bool {
	var all strings.Builder
	p.Running.Status.WriteMetrics(&all)
	return strings.Contains(all.String(), "\nharborline_"+line+"\n")
}

func TestALostCopyAndALostMajorityShowInTheMetricsTheLogAndTheNetworksHealth(t *testing.T) {
	testnet.Virtual(t, testALostCopyAndALostMajorityShowInTheMetricsTheLogAndTheNetworksHealth)
}

func testALostCopyAndALostMajorityShowInTheMetricsTheLogAndTheNetworksHealth(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 4)
	watched, outsider, log := hosts[0], hosts[3], new(logBuffer)
	watched.Stop()
	watched.Config.Log, watched.Config.ReviewEvery, watched.Config.Version = slog.New(slog.NewTextHandler(log, nil)), 50*time.Millisecond, "9.9"
	watched.Start()
	ana := testnet.Device(t, "Ana", hosts...)
	space := newSpace(t, ana, "desk", hosts[:3]...)
	ana.Write("desk:story", "text", client.Replicated)
	shows := func(short, withoutMajority int, lines ...string) {
		t.Helper()
		until(t, "the metrics, the log and another peer to show "+strings.Join(lines, ", "), func() bool {
			return slices.ContainsFunc(must(outsider.NetworkHealth(ctx))(t).Peers, func(p client.NetworkPeer) bool {
				h := p.Health
				return h != nil && h.Version == "9.9" && h.Spaces == 1 && h.ShortOfCopies == short && h.WithoutMajority == withoutMajority
			}) && !slices.ContainsFunc(lines, func(line string) bool { return !hasMetric(watched, line) && !log.has(line) })
		})
	}
	shows(0, 0, "spaces_short_of_copies 0", "spaces_without_majority 0")
	ana.Write("desk:story", "more text", client.Replicated)
	for _, count := range []string{"receipt_seconds_count 0", "uplink_wait_seconds_count 0"} {
		if !slices.ContainsFunc(hosts[:3], func(p *testnet.Peer) bool { return !hasMetric(p, count) }) {
			t.Errorf("every host has %s", count)
		}
	}
	hosts[1].Stop()
	shows(1, 0, "spaces_short_of_copies 1", "spaces are short of a copy")
	hosts[2].Stop()
	shows(1, 1, "spaces_without_majority 1", "too few hosts in reach")
	hosts[1].Start()
	hosts[2].Start()
	shows(0, 0, "every space has all its copies", "every space has a majority")

	if log.has(space.Space[:12]) || log.has(ana.Self.Person[:12]) {
		t.Error("the log names the space or its owner")
	}
	_, err := ana.NetworkHealth(ctx)
	wantCode(t, err, client.CodeInvalid)
}

func TestACommunityPeerSaysThatNobodyCanDialItUntilItsPortIsForwarded(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for three checks")
	}
	t.Parallel()
	ctx, host, log := t.Context(), testnet.Community(t, 2)[1], new(logBuffer)
	inside := host.Running.Self.Address()
	host.Stop()
	host.Config.Log, host.Config.ReviewEvery = slog.New(slog.NewTextHandler(log, nil)), 50*time.Millisecond
	host.Config.Advertise = must(cluster.FreeAddress())(t)
	host.Start()
	says := func(unreachable bool, logged, metric string) {
		t.Helper()
		until(t, "the status, the health, the metrics and the log to say that peers "+logged, func() bool {
			problems := strings.Join(must(host.Status(ctx))(t).Problems, "\n")
			return log.has(logged) && hasMetric(host, metric) && strings.Contains(problems, "cannot dial this one at "+host.Config.Advertise) == unreachable &&
				slices.ContainsFunc(must(host.NetworkHealth(ctx))(t).Peers, func(p client.NetworkPeer) bool {
					return p.Device == host.Self.Device && p.Health != nil && p.Health.Unreachable == unreachable
				})
		})
	}
	says(true, "cannot dial this one", "unreachable 1")
	forwardPort(t, host.Config.Advertise, inside)
	says(false, "can dial this one", "unreachable 0")
}

// forwardPort passes connections on, as a router does.
func forwardPort(t *testing.T, from, to string) {
	router := must(net.Listen("tcp", from))(t)
	t.Cleanup(func() { _ = router.Close() })
	pass := func(dst, src net.Conn) {
		_, _ = io.Copy(dst, src)
		_ = dst.Close()
	}
	go func() {
		for outer, err := router.Accept(); err == nil; outer, err = router.Accept() {
			if inner, err := net.Dial("tcp", to); err == nil {
				go pass(inner, outer)
				go pass(outer, inner)
			}
		}
	}()
}
