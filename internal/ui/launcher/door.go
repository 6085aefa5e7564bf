package launcher

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"harborline/client"
)

// doorDir is the door's directory in the home. Its mode keeps other users out.
const doorDir = "app"

// door is a Unix socket that gives each caller a single-use address of the running app. So the token is never on a disk.
type door struct {
	dir      string
	lock     *flock.Flock
	listener *net.UnixListener
}

// openDoor returns no door if another app has it.
func openDoor(home string, address func() string) (*door, error) {
	d := &door{dir: filepath.Join(home, doorDir)}
	if err := errors.Join(os.MkdirAll(d.dir, 0o700), os.Chmod(d.dir, 0o700)); err != nil {
		return nil, err
	}
	d.lock = flock.New(filepath.Join(d.dir, "lock"))
	if held, err := d.lock.TryLock(); !held {
		return nil, err
	}
	err := errors.Join(d.removeSocket(), client.WithSocketPath(d.dir, func(path string) (err error) {
		d.listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
		return err
	}))
	if err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	d.listener.SetUnlinkOnClose(false) // the path that it was bound by may be gone
	go func() {
		for conn, err := d.listener.Accept(); err == nil; conn, err = d.listener.Accept() {
			_, _ = io.WriteString(conn, address()) // fails only if the caller has gone
			conn.Close()
		}
	}()
	return d, nil
}

func (d *door) removeSocket() error { return os.RemoveAll(filepath.Join(d.dir, client.SocketName)) }

func (d *door) close() error {
	if d == nil {
		return nil
	}
	return errors.Join(d.listener.Close(), d.removeSocket(), d.lock.Close())
}

// Ask returns a single-use address of the app that is running for a home, if one is.
func Ask(ctx context.Context, home string) (address string, running bool) {
	dir := filepath.Join(home, doorDir)
	if _, err := os.Stat(dir); err != nil {
		return "", false
	}
	var answer []byte
	err := client.WithSocketPath(dir, func(path string) error {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
		if err != nil {
			return err
		}
		defer conn.Close()
		if err = conn.SetDeadline(time.Now().Add(answerTimeout)); err == nil {
			answer, err = io.ReadAll(io.LimitReader(conn, maxAddress))
		}
		return err
	})
	return string(answer), err == nil && len(answer) > 0
}
