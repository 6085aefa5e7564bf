// Package eventframing compares ways to carry a version's chunk in the API's event stream.
//
//	go test ./experiments/eventframing -bench . -cpu 1
package eventframing
