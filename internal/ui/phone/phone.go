// Package phone builds the web app in which the peer itself runs, for a device that cannot run the program.
//
// The app is static files: the pages of package web, with those in static/ laid over them, and two WebAssembly
// modules. Command worker is the peer, and command parsers has its sandboxed jobs.
package phone

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"harborline/internal/ui/web"
)

//go:embed static/*.js static/*.json
var static embed.FS

// serviceWorker has the hash of every other file, so its own stands for the whole app.
const serviceWorker = "offline.js"

// Site is the app's files, by name.
type Site map[string][]byte

// Build makes the app from the source tree around the working directory. The same source and Go give the same bytes.
func Build(ctx context.Context) (Site, error) {
	site := Site{}
	own, _ := fs.Sub(static, "static") // the name is valid
	for _, files := range []fs.FS{web.Pages(), own} {
		names, _ := fs.Glob(files, "*") // and so is the pattern
		for _, name := range names {
			site[name], _ = fs.ReadFile(files, name) // it is in memory
		}
	}
	site["index.html"] = bytes.Replace(site["index.html"], []byte("<title>"), fmt.Appendf(nil,
		"<meta http-equiv=\"Content-Security-Policy\" content=%q>\n  <link rel=\"manifest\" href=\"/manifest.json\">\n  <title>", pagePolicy), 1)
	root, err := runGo(ctx, nil, "env", "GOROOT")
	if err != nil {
		return nil, err
	}
	if site["wasm_exec.js"], err = os.ReadFile(filepath.Join(root, "lib", "wasm", "wasm_exec.js")); err != nil {
		return nil, err
	}
	var peer, parsers []byte
	var compiling errgroup.Group
	compiling.Go(func() (err error) { peer, err = compile(ctx, "js", "worker"); return err })
	compiling.Go(func() (err error) { parsers, err = compile(ctx, "wasip1", "parsers"); return err })
	if err := compiling.Wait(); err != nil {
		return nil, err
	}
	return site.With(Site{"peer.wasmz": peer, "parsers.wasmz": parsers}), nil
}

func runGo(ctx context.Context, env []string, args ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("building the phone app needs Go and Harborline's source: %w: %s", err, &complaints)
	}
	return strings.TrimSpace(string(out)), nil
}

// compile returns a command of this directory as a compressed module.
func compile(ctx context.Context, system, command string) (_ []byte, err error) {
	dir, err := os.MkdirTemp("", "harborline-phone")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	file := filepath.Join(dir, command)
	if _, err := runGo(ctx, []string{"GOOS=" + system, "GOARCH=wasm", "GOFLAGS=-trimpath"},
		"build", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-o", file, path.Join("harborline/internal/ui/phone", command)); err != nil {
		return nil, err
	}
	module, err := os.ReadFile(file)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(module) // Close reports a failure
	err = errors.Join(err, packer.Close())
	return packed.Bytes(), err
}

// With returns the version of the app that has some files added or replaced.
func (s Site) With(files Site) Site {
	type file struct {
		Integrity string            `json:"integrity"`
		Headers   map[string]string `json:"headers"`
	}
	s = maps.Clone(s)
	maps.Copy(s, files)
	delete(s, serviceWorker)
	listed := map[string]file{}
	for name, content := range s {
		sum := sha256.Sum256(content)
		listed["/"+strings.TrimPrefix(name, "index.html")] = file{"sha256-" + base64.StdEncoding.EncodeToString(sum[:]), headers(name)}
	}
	list, _ := json.Marshal(listed)                         // it has only strings
	script, _ := static.ReadFile("static/" + serviceWorker) // it is in memory
	s[serviceWorker] = fmt.Appendf(nil, "const release = { version: '%x', files: %s };\n%s", sha256.Sum256(list), list, script)
	return s
}

// Fingerprint returns the SHA-256 of the service worker.
func (s Site) Fingerprint() string { return fmt.Sprintf("%x", sha256.Sum256(s[serviceWorker])) }

// Write puts the files in a directory, which it makes if need be.
func (s Site) Write(dir string) error {
	err := os.MkdirAll(dir, 0o755)
	for name, content := range s {
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name), content, 0o644)
		}
	}
	return err
}
