package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"text/tabwriter"

	"golang.org/x/term"

	"harborline/client"
)

// env is a command's way to its home and to the user.
type env struct {
	Process
	home        string // empty for the default
	json        bool
	interrupted <-chan struct{}
	writeErr    error // the first failure to write to stdout
	// stale is set once an answer has come from a copy that is not current.
	stale     atomic.Pointer[client.Freshness]
	collector collector
}

// noteStale says, once, as of when the command's answers are.
func (e *env) noteStale(f client.Freshness) {
	if e.stale.CompareAndSwap(nil, &f) {
		e.note("%s", f.Notice())
	}
}

// homeDir returns the home that the user picked.
func (e *env) homeDir() (string, error) {
	if e.home != "" {
		return e.home, nil
	}
	return client.DefaultHome()
}

func (e *env) connect() (*client.Client, error) {
	home, err := e.homeDir()
	if err != nil {
		return nil, err
	}
	return client.New(home), nil
}

// result prints a command's answer: value under --json, and otherwise whatever text says.
func (e *env) result(value any, text func()) error {
	if !e.json {
		text()
		return e.writeErr
	}
	encoded, err := marshal(value)
	if err != nil {
		return err
	}
	if e.writeErr == nil {
		_, e.writeErr = e.Stdout.Write(append(printableJSON(encoded), '\n'))
	}
	return e.writeErr
}

// done is the result of a command that has nothing to report but that it worked.
func (e *env) done(format string, args ...any) error {
	return e.result(client.Done{}, func() { e.say(format, args...) })
}

// say prints one line of the answer.
func (e *env) say(format string, args ...any) {
	e.write(printable(fmt.Sprintf(format, args...)) + "\n")
}

// note prints one line on stderr, where it cannot disturb a script that reads the answer.
func (e *env) note(format string, args ...any) {
	fmt.Fprintln(e.Stderr, printable(fmt.Sprintf(format, args...)))
}

// table prints a row for each item, in aligned columns. With no items it notes empty instead.
func table[T any](e *env, items []T, empty string, row func(T) []string) {
	if len(items) == 0 {
		e.note("%s", empty)
		return
	}
	var out strings.Builder
	columns := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	for _, item := range items {
		cells := row(item)
		for i, cell := range cells {
			cells[i] = printable(cell)
		}
		fmt.Fprintln(columns, strings.TrimRight(strings.Join(cells, "\t"), "\t"))
	}
	_ = columns.Flush() // a strings.Builder does not fail
	e.write(out.String())
}

// list is the result of a command that answers with a list, which is never null in JSON.
func list[T any](e *env, items []T, empty string, row func(T) []string) error {
	if items == nil {
		items = []T{}
	}
	return e.result(items, func() { table(e, items, empty, row) })
}

func (e *env) write(s string) {
	if e.writeErr == nil {
		_, e.writeErr = io.WriteString(e.Stdout, s)
	}
}

// stream copies content to stdout: exactly to a file or pipe, and made printable to a terminal.
func (e *env) stream(content io.Reader) error {
	if isTerminal(e.Stdout) {
		return copyPrintable(e.Stdout, content)
	}
	_, err := io.Copy(e.Stdout, content)
	return err
}

func isTerminal(stream any) bool {
	f, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}
