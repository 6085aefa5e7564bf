package cli

import (
	"context"
	"errors"
	"log/slog"

	"harborline/internal/api"
	"harborline/internal/cluster"
	"harborline/internal/peer"
)

type serveCmd struct {
	Listen    string     `placeholder:"ADDR" help:"Where to accept connections, as HOST:PORT, or \"off\"."`
	Advertise string     `placeholder:"ADDR" help:"The address that other peers dial, if it differs."`
	Peer      []string   `placeholder:"CARD" sep:"none" help:"A community peer to join the network through. Repeatable."`
	Metrics   string     `placeholder:"ADDR" help:"Where to serve /metrics and /healthz, or \"off\"."`
	LogLevel  slog.Level `placeholder:"LEVEL" default:"info" help:"debug, info, warn or error."`
}

func (serveCmd) Help() string {
	return "Addresses and peers are remembered, so the next start needs no flags."
}

func (s serveCmd) Run(ctx context.Context, e *env) (err error) {
	home, err := e.homeDir()
	if err != nil {
		return err
	}
	peers, err := e.allPasted(s.Peer)
	if err != nil {
		return err
	}
	p, err := peer.Start(ctx, peer.Config{
		Home:      home,
		Listen:    s.Listen,
		Advertise: s.Advertise,
		Peers:     peers,
		Metrics:   s.Metrics,
		Log:       slog.New(slog.NewTextHandler(e.Stderr, &slog.HandlerOptions{Level: s.LogLevel})),
	})
	if err != nil {
		return err
	}
	removePID, err := cluster.WritePID(home)
	defer func() { err = errors.Join(err, p.Close(), removePID()) }()
	if err != nil {
		return err
	}
	server, err := api.Serve(p)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, server.Close()) }()

	// Stdout often ends up in a system log, so it names no person.
	started := struct {
		Address string `json:"address"`
	}{p.Address()}
	if err := e.result(started, func() {
		e.say("The peer is running%s. Press Ctrl-C to stop it.", when(started.Address != "", " at "+started.Address))
	}); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
