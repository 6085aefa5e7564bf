package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/peer"
	"harborline/internal/ui/launcher"
)

type serveCmd struct {
	Listen       string        `placeholder:"ADDR" help:"Where to accept connections, as HOST:PORT; \"off\"; or \"auto\", the default, which on a device differs on each network."`
	Advertise    string        `placeholder:"ADDR" help:"The address that other peers dial, if it differs."`
	Peer         []string      `placeholder:"CARD" sep:"none" help:"A community peer to join the network through. Repeatable."`
	Proxy        string        `placeholder:"ADDR" help:"A SOCKS5 proxy for every connection, as IP:PORT, or \"off\"."`
	SourceProxy  string        `placeholder:"ADDR" help:"A SOCKS5 proxy for the connections of sources' spaces only, or \"off\"."`
	HTTPProxy    string        `name:"http-proxy" placeholder:"ADDR" help:"An HTTP proxy through which a device reaches bridges, or \"off\". The default is $$HTTPS_PROXY."`
	Bridge       string        `placeholder:"HOST" help:"On a community peer: take WebSockets at this name, on port 443 unless it has another, for devices that can reach nothing else; or \"off\"."`
	BridgeListen string        `placeholder:"ADDR" help:"Where the bridge listens, if that differs, as behind a reverse proxy."`
	BridgeCert   string        `placeholder:"FILE" help:"The bridge's certificate chain, in PEM, or \"off\"."`
	BridgeKey    string        `placeholder:"FILE" help:"The key of that certificate, or \"off\"."`
	Metrics      string        `placeholder:"ADDR" help:"Where to serve /metrics and /healthz, or \"off\"."`
	Gateway      string        `placeholder:"ADDR" help:"Where to serve the public documents that this peer hosts over HTTP, or \"off\"."`
	GatewayFor   *string       `enum:"hosted,all" placeholder:"WHAT" help:"Whether the gateway has the documents that are \"hosted\" here, or \"all\" in the network, as the cooperative's own must."`
	ReplaceAfter time.Duration `placeholder:"TIME" help:"On a community peer: how long a fellow host may be down before this one agrees to replace it. Not remembered. The default is 24h, or 10m where one more failure would pause the space."`
	LogLevel     slog.Level    `placeholder:"LEVEL" default:"info" help:"debug, info, warn or error."`
	unlockFlags
}

func (serveCmd) Help() string {
	return "Addresses and peers are remembered, so the next start needs no flags."
}

func (s serveCmd) Run(ctx context.Context, e *env) error {
	if s.ReplaceAfter < 0 {
		return client.Errorf(client.CodeInvalid, "--replace-after cannot be negative")
	}
	home, err := e.homeDir()
	if err != nil {
		return err
	}
	peers, err := e.allPasted(s.Peer)
	if err != nil {
		return err
	}
	passphrase, err := s.unlock(ctx, e, home)
	if err != nil {
		return err
	}
	config := peer.Config{
		Home:         home,
		Listen:       s.Listen,
		Advertise:    s.Advertise,
		Peers:        peers,
		Proxy:        s.Proxy,
		SourceProxy:  s.SourceProxy,
		HTTPProxy:    s.HTTPProxy,
		Bridge:       s.bridge(),
		Metrics:      s.Metrics,
		Gateway:      s.Gateway,
		Passphrase:   passphrase,
		ReplaceAfter: s.ReplaceAfter,
		Log:          slog.New(slog.NewTextHandler(e.Stderr, &slog.HandlerOptions{Level: s.LogLevel})),
	}
	if s.GatewayFor != nil {
		config.GatewayForAll = new(*s.GatewayFor == "all")
	}
	// The reader of the log may go away. Unless the signal is asked for, the next line would end the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go releaseWhenIdle(ctx)
	e.collector.setThrifty(true)
	return launcher.Serve(ctx, config, func(p *peer.Peer) error {
		e.collector.setThrifty(!p.Self.Home.Settings.Get().Community)
		if p.Devices.RecoveryProblem() != "" {
			e.note("Your recovery file is still in this home. Move it off the device: `harborline status` says how.")
		}
		return announce(e, p.Self.Address())
	})
}

func (s serveCmd) bridge() home.Bridge {
	return home.Bridge{Address: s.Bridge, Listen: s.BridgeListen, Cert: s.BridgeCert, Key: s.BridgeKey}
}

// announce names no person, because stdout often ends up in a system log.
func announce(e *env, address string) error {
	started := struct {
		Address string `json:"address"`
	}{address}
	return e.result(started, func() {
		e.say("The peer is running%s. Press Ctrl-C to stop it.", when(address != "", " at "+address))
	})
}
