//go:build !(linux && (amd64 || arm64))

package sandbox

import (
	"context"
	"errors"
	"io"
)

// Program is one that is installed on the machine. It cannot be confined on this system, so it is never run.
type Program struct{}

// NewProgram declares one.
func NewProgram(string, Limits, ...string) Program { return Program{} }

// Run fails.
func (Program) Run(context.Context, io.Reader, ...string) ([]byte, error) {
	return nil, errors.ErrUnsupported
}
