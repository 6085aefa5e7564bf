package launcher

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harborline/client"
	"harborline/internal/base/autostart"
)

// LoginEntry is what starts a home's app when the user logs in. Each home has its own.
func LoginEntry(home string) (autostart.Entry, error) {
	program, err := os.Executable()
	home, other := filepath.Abs(home)
	sum := sha256.Sum256([]byte(home))
	return autostart.Entry{
		Name: fmt.Sprintf("harborline-%x", sum[:4]), Title: "Harborline", Command: []string{program, "--home", home, "start", "--at-login"},
	}, errors.Join(err, other)
}

// SetAutostart makes a home's app start at login, or no longer.
func SetAutostart(home string, on bool) error {
	entry, err := LoginEntry(home)
	if err == nil {
		err = entry.Set(on)
	}
	if err != nil {
		return client.Errorf(client.CodeUnavailable, "cannot change what starts at login: %v", err).WithHint("start Harborline yourself after each login")
	}
	return nil
}

type autostartRequest struct {
	On bool `json:"on"`
}

func (a *App) setAutostart(_ context.Context, req autostartRequest) error {
	return SetAutostart(a.config.Home, req.On)
}
