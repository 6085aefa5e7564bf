package cli

import (
	"context"
	"errors"
	"log/slog"

	"harborline/internal/app/local/home"
	"harborline/internal/base/autostart"
	"harborline/internal/peer"
	"harborline/internal/ui/launcher"
	"harborline/internal/ui/web"
)

type startCmd struct {
	browserFlags
	Listen  string `placeholder:"ADDR" env:"HARBORLINE_LISTEN" help:"As for serve."`
	AtLogin bool   `help:"Print no address, and start a browser only if the peer needs you, as for its passphrase."`
}

func (startCmd) Help() string {
	return "This is what \"harborline\" alone does. The page makes the identity or asks for the passphrase. If the app is running already, it is only opened."
}

func (s startCmd) Run(ctx context.Context, e *env) (err error) {
	dir, err := e.homeDir()
	if err != nil {
		return err
	}
	if address, running := launcher.Ask(ctx, dir); running {
		if s.AtLogin {
			return nil
		}
		spare, _ := launcher.Ask(ctx, dir)
		if err := e.showAddress(spare, "Harborline is running already. "+spareAddress); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, browserPatience)
		defer cancel()
		s.browse(ctx, e, address)
		return nil
	}
	log := slog.New(slog.NewTextHandler(e.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	app, err := launcher.Open(ctx, peer.Config{Home: dir, Listen: s.Listen, Log: log}, s.Port)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, app.Close()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go releaseWhenIdle(ctx)
	e.collector.setThrifty(true)
	if s.AtLogin {
		autostart.HideConsole()
		_ = app.Start(ctx) // nobody reads this command's output, so the page says what went wrong
	} else if err := app.Start(ctx); err != nil {
		return err
	} else if err := e.showAddress(app.OneTimeURL(), spareAddress+" Leave this running, or press Ctrl-C to stop."); err != nil {
		return err
	}
	if !s.AtLogin || app.Standing(ctx).Stage != web.Running {
		go s.browse(ctx, e, app.OneTimeURL())
	}
	<-app.Done()
	return nil
}

const spareAddress = "If no browser opens, paste this address into one. It works once, within 2 minutes."

type autostartCmd struct {
	Setting string `arg:"" optional:"" enum:"on,off," default:"" help:"on or off. Default: say which it is."`
}

func (a autostartCmd) Run(e *env) error {
	dir, err := e.homeDir()
	if err != nil {
		return err
	}
	if _, err := home.Open(dir); err != nil && a.Setting == "on" {
		return err
	}
	if a.Setting != "" {
		if err := launcher.SetAutostart(dir, a.Setting == "on"); err != nil {
			return err
		}
	}
	entry, err := launcher.LoginEntry(dir)
	if err != nil {
		return err
	}
	out := struct {
		On bool `json:"on"`
	}{entry.Enabled()}
	return e.result(out, func() { e.say("Harborline does %sstart when you log in.", when(!out.On, "not ")) })
}
