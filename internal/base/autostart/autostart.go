// Package autostart has the system run a command each time the user logs in. It needs no administrator.
package autostart

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Entry is a command to run at login.
type Entry struct {
	// Name tells it from others. It has only letters, digits and hyphens.
	Name string
	// Title is what the system's list of such programs shows.
	Title string
	// Command is the program's absolute path, and its arguments.
	Command []string
}

// Enabled reports whether the entry is installed, with its present command.
func (e Entry) Enabled() bool { return e.installed() }

// Set installs the entry or removes it. Either can be repeated.
func (e Entry) Set(on bool) error {
	if !on {
		return e.remove()
	}
	if i := slices.IndexFunc(e.Command, func(arg string) bool { return strings.ContainsFunc(arg, unicode.IsControl) }); i >= 0 {
		return fmt.Errorf("%q has a control character", e.Command[i])
	}
	return e.install()
}
