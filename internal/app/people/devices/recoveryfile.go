package devices

import (
	"time"

	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/people/invitations"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

// recoveryEntry is the kind of entry in the person's list by which a device says
// whether it has the recovery file. The others need to know once it is lost.
const recoveryEntry = "recovery"

type recoveryReport struct {
	Has bool `cbor:"1,keyasint,omitempty"`
	// Until is when the file was found to be gone, in Unix seconds.
	Until int64 `cbor:"2,keyasint,omitempty"`
}

func (s *Service) recoveryReportOf(device identity.DeviceID) (report recoveryReport, known bool) {
	value := s.Mesh.List()[ownlist.Key(recoveryEntry, device)]
	return report, value != nil && codec.Unmarshal(value, &report) == nil
}

// ReportRecoveryFile tells the person's other devices whether this one has the recovery file.
func (s *Service) ReportRecoveryFile() {
	if !s.Self.IsEveryday() {
		return
	}
	report, _ := s.recoveryReportOf(s.Device.ID())
	path, _ := s.Home.FindRecovery()
	if report.Has && path == "" {
		report.Until = time.Now().Unix()
	}
	report.Has = path != ""
	s.OwnList.Publish(recoveryEntry, s.Device.ID(), report)
}

// recoveryCustody says whether a device had the recovery file, and if no longer, until when.
func (s *Service) recoveryCustody(device identity.Chain) (schema.RecoveryCustody, time.Time) {
	switch report, known := s.recoveryReportOf(device.Device()); {
	case report.Has:
		return schema.RecoveryHeld, time.Time{}
	case report.Until != 0:
		return schema.RecoveryMoved, time.Unix(min(max(0, report.Until), invitations.MaxUnixSeconds), 0)
	case !known && len(device.Devices()) == 1: // only `init` ever wrote one, and it makes no linked device
		return schema.RecoveryUnknown, time.Time{}
	default:
		return schema.RecoveryAbsent, time.Time{}
	}
}

// RecoveryProblem asks the user to move a recovery file that is in the home. It is empty if there is none.
func (s *Service) RecoveryProblem() string {
	if path, inHome := s.Home.FindRecovery(); inHome && s.Self.IsEveryday() {
		return "your recovery file is still on this device, and whoever takes the device can use it to act as you for good, " +
			"passphrase or not: move " + path + " to a drive that you lock away, or print it and delete it"
	}
	return ""
}
