package peer

import (
	"time"

	"harborline/client"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// recoveryEntry is the kind of entry in the person's list by which a device says
// whether it has the recovery file. The others need to know once it is lost.
const recoveryEntry = "recovery"

type recoveryReport struct {
	Has bool `cbor:"1,keyasint,omitempty"`
	// Until is when the file was found to be gone, in Unix seconds.
	Until int64 `cbor:"2,keyasint,omitempty"`
}

func (p *Peer) recoveryReportOf(device identity.DeviceID) (report recoveryReport, known bool) {
	value := p.mesh.List()[entryKey(recoveryEntry, device)]
	return report, value != nil && codec.Unmarshal(value, &report) == nil
}

// isEveryday reports whether this is a device under the person's own identity.
func (p *Peer) isEveryday() bool { return p.role == mesh.RoleDevice && p.everyday() == p }

// reportRecoveryFile tells the person's other devices whether this one has the recovery file.
func (p *Peer) reportRecoveryFile() {
	if !p.isEveryday() {
		return
	}
	report, _ := p.recoveryReportOf(p.device.ID())
	path, _ := p.home.FindRecovery()
	if report.Has && path == "" {
		report.Until = time.Now().Unix()
	}
	report.Has = path != ""
	p.publishEntry(recoveryEntry, p.device.ID(), report)
}

// recoveryCustody says whether a device had the recovery file, and if no longer, until when.
func (p *Peer) recoveryCustody(device identity.Chain) (client.RecoveryCustody, time.Time) {
	switch report, known := p.recoveryReportOf(device.Device()); {
	case report.Has:
		return client.RecoveryHeld, time.Time{}
	case report.Until != 0:
		return client.RecoveryMoved, time.Unix(min(max(0, report.Until), maxUnixSeconds), 0)
	case !known && len(device.Devices()) == 1: // only `init` ever wrote one, and it makes no linked device
		return client.RecoveryUnknown, time.Time{}
	default:
		return client.RecoveryAbsent, time.Time{}
	}
}

// RecoveryProblem asks the user to move a recovery file that is in the home. It is empty if there is none.
func (p *Peer) RecoveryProblem() string {
	if path, inHome := p.home.FindRecovery(); inHome && p.isEveryday() {
		return "your recovery file is still on this device, and whoever takes the device can use it to act as you for good, " +
			"passphrase or not: move " + path + " to a drive that you lock away, or print it and delete it"
	}
	return ""
}
