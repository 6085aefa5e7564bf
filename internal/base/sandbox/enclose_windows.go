package sandbox

import (
	"errors"
	"os/exec"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// container names an AppContainer. It has no profile, so it owns no file and leaves no trace on the machine.
const container = "S-1-15-2-1693524817-2204758391-3859106472-917345628-2748193056-1380562947-4027619835"

// tokenIsAppContainer is a TOKEN_INFORMATION_CLASS.
const tokenIsAppContainer = 29

var createLowBoxToken = windows.NewLazySystemDLL("ntdll.dll").NewProc("NtCreateLowBoxToken")

// enclose has the process start in an AppContainer with no capabilities. It then has no network,
// and opens only what every app may, which is the system's own files and none of the user's.
func enclose(cmd *exec.Cmd) (release func(), _ error) {
	sid, err := windows.StringToSid(container)
	if err := errors.Join(err, createLowBoxToken.Find()); err != nil {
		return nil, err
	}
	var own, enclosed windows.Token
	if err := windows.OpenProcessToken(windows.CurrentProcess(), windows.TOKEN_ALL_ACCESS, &own); err != nil {
		return nil, err
	}
	defer own.Close()
	status, _, _ := createLowBoxToken.Call(uintptr(unsafe.Pointer(&enclosed)), uintptr(own), windows.TOKEN_ALL_ACCESS, 0,
		uintptr(unsafe.Pointer(sid)), 0, 0, 0, 0)
	if failure := windows.NTStatus(status); failure != windows.STATUS_SUCCESS {
		return nil, failure
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Token: syscall.Token(enclosed), CreationFlags: windows.DETACHED_PROCESS}
	return func() { _ = enclosed.Close() }, nil
}

// checkEnclosed keeps a process that has the user's rights from reading any input.
func checkEnclosed() error {
	var enclosed, size uint32
	err := windows.GetTokenInformation(windows.GetCurrentProcessToken(), tokenIsAppContainer, (*byte)(unsafe.Pointer(&enclosed)), uint32(unsafe.Sizeof(enclosed)), &size)
	if err == nil && enclosed == 0 {
		return errors.New("the process is not in an AppContainer")
	}
	return err
}
