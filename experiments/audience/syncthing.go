package main

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"text/template"
	"time"

	"harborline/internal/ui/cluster"
)

// syncthingConfig turns off everything that calls out, and every delay that has a setting. It leaves fsync on.
//
//go:embed syncthing.xml
var syncthingConfig string

// syncthing is a peer of Syncthing 1.30. It is told of each edit, so it need not notice it.
type syncthing struct {
	*machine
	hostsEach int
	api       http.Client
}

func (s *syncthing) folder() string { return filepath.Join(s.dir, "desk") }
func (s *syncthing) file() string   { return filepath.Join(s.folder(), "draft") }

// linked reports whether two machines connect. Hosts all do, and the devices are dealt to the hosts in turn.
func (s *syncthing) linked(a, b int) bool {
	if !isHost(a) {
		a, b = b, a
	}
	return a != b && isHost(a) && (isHost(b) || (a+b)%hostCount < s.hostsEach)
}

func (s *syncthing) start(ctx context.Context, others *meeting) error {
	home, socket := filepath.Join(s.dir, "home"), filepath.Join(s.dir, "api")
	if _, err := s.output(ctx, "generate", "--home", home, "--no-default-folder", "--skip-port-probing"); err != nil {
		return err
	}
	id, err := s.output(ctx, "serve", "--home", home, "--device-id")
	if err != nil {
		return err
	}
	ids, err := others.share(ctx, "devices", id)
	if err != nil {
		return err
	}
	// Only one machine of a pair dials, so that no connection is replaced by its twin.
	addresses := map[string]string{}
	for i, id := range ids {
		switch {
		case !s.linked(s.index, i):
		case isHost(i) && (!isHost(s.index) || i < s.index):
			addresses[id] = "tcp4://" + s.address(i)
		default:
			addresses[id] = "dynamic"
		}
	}
	var config bytes.Buffer
	if err := errors.Join(
		template.Must(template.New("").Parse(syncthingConfig)).Execute(&config,
			map[string]any{"Folder": s.folder(), "Socket": socket, "Port": s.peerPort(s.index), "Devices": addresses}),
		os.WriteFile(filepath.Join(home, "config.xml"), config.Bytes(), 0o600),
		os.MkdirAll(filepath.Join(s.folder(), ".stfolder"), 0o700),
	); err != nil {
		return err
	}
	// STMONITORED leaves out the supervising parent, so that one process is the whole peer.
	if err := s.launch(ctx, []string{"STMONITORED=1"}, "serve", "--home", home, "--no-browser", "--no-restart", "--no-upgrade"); err != nil {
		return err
	}
	s.api.Transport = &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}
	return cluster.Poll(ctx, func() error { return s.scan(ctx) })
}

func (s *syncthing) scan(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/rest/db/scan?folder=desk&sub=draft", nil)
	if err != nil {
		return err
	}
	request.Header.Set("X-API-Key", "audience")
	response, err := s.api.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("scan: %s", response.Status)
	}
	return nil
}

func (s *syncthing) write(ctx context.Context, content []byte) error {
	if err := os.WriteFile(s.file(), content, 0o600); err != nil {
		return err
	}
	return s.scan(ctx)
}

func (s *syncthing) await(ctx context.Context, content []byte) error {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if got, _ := os.ReadFile(s.file()); bytes.Equal(got, content) { // the file may not be there yet
			return nil
		}
	}
	return ctx.Err()
}
