package cli

import (
	"context"
	"os"
	"strconv"

	"harborline/client"
	"harborline/internal/ui/cluster"
	"harborline/internal/ui/demo"
)

type clusterCmd struct {
	Up   clusterUpCmd   `cmd:"" help:"Start peers on loopback, and return when they are ready."`
	Down clusterDownCmd `cmd:"" help:"Stop the peers. Their homes stay."`
}

type clusterUpCmd struct {
	Dir       string `required:"" type:"path" placeholder:"D" help:"The folder for the homes. Homes that exist are started again."`
	Community int    `default:"3" help:"How many community peers."`
	Devices   int    `default:"4" help:"How many devices, each of another person."`
}

func (u clusterUpCmd) Run(ctx context.Context, e *env) error {
	if u.Community < 0 || u.Devices < 0 || u.Community > cluster.MaxPeers-u.Devices || u.Community+u.Devices == 0 {
		return usage("try --community 3 --devices 4", "a cluster has from 1 to %d peers", cluster.MaxPeers)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	up, err := during(e, "Starting peers", func() (*cluster.Cluster, error) {
		return cluster.Up(ctx, cluster.Options{Binary: self, Dir: u.Dir, Community: u.Community, Devices: u.Devices, Detach: true})
	})
	if err != nil {
		return err
	}
	started := struct {
		Peers []*cluster.Peer `json:"peers"`
	}{up.Peers()}
	return e.result(started, func() {
		table(e, started.Peers, "", func(p *cluster.Peer) []string {
			return []string{p.Name, p.Address, "pid " + strconv.Itoa(p.PID), p.Home}
		})
		e.note("Use one with `harborline --home HOME ...`. Stop them with `harborline cluster down --dir %s`.", u.Dir)
	})
}

type clusterDownCmd struct {
	Dir string `required:"" type:"path" placeholder:"D" help:"The folder that was given to cluster up."`
}

func (d clusterDownCmd) Run(ctx context.Context, e *env) error {
	stopped, err := during(e, "Stopping peers", func() (int, error) { return cluster.Down(ctx, d.Dir) })
	if err != nil {
		return err
	}
	return e.result(map[string]int{"stopped": stopped}, func() { e.say("Stopped %s.", count(stopped, "peer")) })
}

type demoCmd struct{}

func (demoCmd) Run(ctx context.Context, e *env) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	ctx = client.OnStale(ctx, func(client.Freshness) {}) // The demo asks peers that it has put out of date itself.
	var lines []demo.Line
	err = demo.Play(ctx, self, func(line demo.Line) {
		lines = append(lines, line)
		switch {
		case e.json:
		case line.Checked:
			e.say("  ok  %s", line.Text)
		default:
			e.say("")
			e.say("%s", line.Text)
		}
	})
	if err != nil {
		return err
	}
	return e.result(map[string][]demo.Line{"lines": lines}, func() {
		e.say("")
		e.say("Every check passed, and the peers and their files are gone.")
		e.say("For a network of your own: harborline cluster up --dir DIR")
	})
}
