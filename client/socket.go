package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"harborline/schema"
)

// maxSocketPath fits sockaddr_un on every supported system.
const maxSocketPath = 103

// DefaultHome returns $HARBORLINE_HOME, or else the platform's place for an
// application's data.
func DefaultHome() (string, error) {
	if home := os.Getenv("HARBORLINE_HOME"); home != "" {
		return home, nil
	}
	base, err := dataDir()
	if err != nil {
		return "", Errorf(CodeInvalid, "no default home: %v", err).WithHint("pass --home or set HARBORLINE_HOME")
	}
	return filepath.Join(base, "harborline"), nil
}

func dataDir() (string, error) {
	switch runtime.GOOS {
	case "windows":
		// This is %LocalAppData%. A domain copies %AppData%, keys and all, to its server and to other machines.
		return os.UserCacheDir()
	case "darwin":
		return os.UserConfigDir()
	}
	if dir := os.Getenv("XDG_DATA_HOME"); filepath.IsAbs(dir) {
		return dir, nil
	}
	user, err := os.UserHomeDir()
	return filepath.Join(user, ".local", "share"), err
}

// WithSocketPath calls use with a path to the socket of home that is short
// enough to bind or connect to. A deep home is reached through a symbolic link
// in a private temporary directory, which lasts only as long as the call.
func WithSocketPath(home string, use func(path string) error) error {
	if direct := filepath.Join(home, SocketName); len(direct) <= maxSocketPath {
		return use(direct)
	}
	home, err := filepath.Abs(home)
	if err != nil {
		return err
	}
	base := os.TempDir()
	if len(base) > maxSocketPath/2 && runtime.GOOS != "windows" {
		base = "/tmp"
	}
	dir, err := os.MkdirTemp(base, "hl")
	if err != nil {
		return fmt.Errorf("making a short path to the socket: %w", err)
	}
	link := filepath.Join(dir, "h")
	defer func() {
		_ = os.Remove(link)
		_ = os.Remove(dir)
	}()
	if err := os.Symlink(home, link); err != nil {
		return fmt.Errorf("making a short path to the socket: %w", err)
	}
	return use(filepath.Join(link, SocketName))
}

func dial(ctx context.Context, home string) (conn net.Conn, err error) {
	err = WithSocketPath(home, func(path string) (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	switch {
	case err == nil:
		return conn, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, fs.ErrPermission):
		return nil, Errorf(CodeForbidden, "the home %s belongs to another user", home).
			WithHint("run the command as that user, or pick your own home with --home")
	}
	if _, statErr := os.Stat(home); errors.Is(statErr, fs.ErrNotExist) {
		return nil, Errorf(CodeNotRunning, "there is no home at %s", home).
			WithHint("make one with `harborline init --name NAME`, then start it with `harborline serve`")
	}
	return nil, Errorf(CodeNotRunning, "no peer is running in %s", home).WithHint("start it with `harborline serve`")
}

// These constants are described in package [schema].
const (
	SocketName = schema.SocketName
)
