package vfs

import (
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/windows"
)

var getCurrentUser = sync.OnceValues(func() (*windows.Tokenuser, error) { return windows.GetCurrentProcessToken().GetTokenUser() })

// OpenPrivateFile opens the file at path for reading and writing, and follows no symbolic link. A file that it
// creates is accessible to this user alone. With isExclusive, it fails if the file exists.
func OpenPrivateFile(path string, isExclusive bool) (*os.File, error) {
	user, err := getCurrentUser()
	if err != nil {
		return nil, err
	}
	// The user is the owner and has all access. "P" keeps the file from inheriting the entries of its directory.
	descriptor, err := windows.SecurityDescriptorFromString(fmt.Sprintf("O:%[1]vD:P(A;;FA;;;%[1]v)", user.User.Sid))
	if err != nil {
		return nil, err
	}
	attributes := &windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{})), SecurityDescriptor: descriptor}
	if isExclusive {
		return openSharedFile(path, windows.CREATE_NEW, attributes)
	}
	return openSharedFile(path, windows.OPEN_ALWAYS, attributes)
}

// IsPrivate reports whether file belongs to this user, has one name, and is accessible to no other user.
func IsPrivate(file *os.File) (bool, error) {
	info, err := getFileInformation(file)
	if err != nil || info.NumberOfLinks != 1 || info.FileAttributes&windows.FILE_ATTRIBUTE_REPARSE_POINT != 0 {
		return false, err
	}
	user, err := getCurrentUser()
	if err != nil {
		return false, err
	}
	descriptor, err := windows.GetSecurityInfo(windows.Handle(file.Fd()), windows.SE_FILE_OBJECT,
		windows.OWNER_SECURITY_INFORMATION|windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		return false, os.NewSyscallError("GetSecurityInfo", err)
	}
	// An absent owner or list is an error or nil. A file without a list is accessible to everyone.
	owner, _, _ := descriptor.Owner()
	accessList, _, _ := descriptor.DACL()
	if owner == nil || !owner.Equals(user.User.Sid) || accessList == nil {
		return false, nil
	}
	for index := range uint32(accessList.AceCount) {
		var entry *windows.ACCESS_ALLOWED_ACE
		if err := windows.GetAce(accessList, index, &entry); err != nil {
			return false, os.NewSyscallError("GetAce", err)
		}
		// Like root, the system's account can read any file.
		trustee := (*windows.SID)(unsafe.Pointer(&entry.SidStart))
		if entry.Header.AceType != windows.ACCESS_ALLOWED_ACE_TYPE || !trustee.Equals(owner) && !trustee.IsWellKnown(windows.WinLocalSystemSid) {
			return false, nil
		}
	}
	return true, nil
}
