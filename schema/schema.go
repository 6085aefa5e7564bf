// Package schema has the requests, answers and errors of Harborline's HTTP API, as Go types. The peer and
// package client share them, and client has each under the same name. It needs only the standard library.
package schema

// Done is the answer of an operation that has nothing to report.
type Done struct{}
