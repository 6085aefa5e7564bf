package foldersync

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
)

// A browser has no folders to sync. These say that it knows nothing, and let the package build.

const noWait = 0

func sysOf(fs.FileInfo) sysInfo                                     { return sysInfo{} }
func identify(*os.File) fileID                                      { return fileID{} }
func renameAt(*os.Root, string, *os.Root, string, renameMode) error { return errors.ErrUnsupported }
func lstat(root *os.Root, base string) (fs.FileInfo, error)         { return root.Lstat(base) }
func fstat(file *os.File) (fs.FileInfo, error)                      { return file.Stat() }
func isFull(err error) bool                                         { return errors.Is(err, syscall.ENOSPC) }
func isBusy(error) bool                                             { return false }
func isMountRoot(*os.Root) bool                                     { return false }
func isOpenForWriting(*os.File) (open, known bool)                  { return false, false }
func isOpen(*os.File) (open, known bool)                            { return false, false }
func lsof(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "lsof", args...)
}
func syncFile(file *os.File) error { return file.Sync() }
func flushDrive(*os.Root) error    { return nil }
