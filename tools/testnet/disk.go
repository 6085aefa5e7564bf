package testnet

import (
	"harborline/tools/crashfs"
)

// Stall makes every change to a disk fail from now on, so that nothing more becomes durable.
func Stall(disk *crashfs.Mem) {
	disk.SetFault(func(crashfs.Op, string) error { return crashfs.ErrCrashed })
}

// CutPower stops a peer whose store is on disk, and gives the store no chance to sync.
// The other files of its home stay as they are.
func (p *Peer) CutPower(disk *crashfs.Mem) {
	p.t.Helper()
	Stall(disk)
	_ = p.Running.Close() // it cannot write
	p.Running = nil
	p.Stop()
	disk.Crash()
	disk.SetFault(nil)
}
