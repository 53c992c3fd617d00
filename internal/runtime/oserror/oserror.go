// Package oserror names the errors of the operating system whose numbers differ on Windows.
// There, syscall.ECONNREFUSED and the like compile, but match no error that a call returns.
package oserror
