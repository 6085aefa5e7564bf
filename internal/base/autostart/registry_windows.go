package autostart

import (
	"errors"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// withRunKey opens the user's list of commands to run at login.
func withRunKey(use func(registry.Key) error) error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, `Software\Microsoft\Windows\CurrentVersion\Run`, registry.QUERY_VALUE|registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return use(key)
}

func (e Entry) installed() bool {
	var found string
	err := withRunKey(func(key registry.Key) (err error) {
		found, _, err = key.GetStringValue(e.Name)
		return err
	})
	return err == nil && found == windows.ComposeCommandLine(e.Command)
}

func (e Entry) install() error {
	return withRunKey(func(key registry.Key) error { return key.SetStringValue(e.Name, windows.ComposeCommandLine(e.Command)) })
}

func (e Entry) remove() error {
	if err := withRunKey(func(key registry.Key) error { return key.DeleteValue(e.Name) }); !errors.Is(err, registry.ErrNotExist) {
		return err
	}
	return nil
}

// HideConsole closes the window that Windows opens for a command that it runs at login.
func HideConsole() {
	_, _, _ = windows.NewLazySystemDLL("kernel32.dll").NewProc("FreeConsole").Call() // at worst the window stays
}
