package security

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	certificateBlockType = "CERTIFICATE"
	byteOrderMark        = "\uFEFF"
	maxFileBytes         = 1 << 20
)

// ReadPrivateFile returns the text of a credential or password file, without the byte order
// marks that some editors add. It refuses a file that users outside its owner and group can access.
func ReadPrivateFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return nil, errors.New("it is a directory: name one of the files in it")
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("mode %04o lets every user access the secret: run chmod 600 on the file", mode)
	}
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	// Windows PowerShell's ">" writes UTF-16, whose bytes no client would send as a password.
	if bytes.HasPrefix(content, []byte{0xff, 0xfe}) || bytes.HasPrefix(content, []byte{0xfe, 0xff}) {
		return nil, errors.New("it is encoded as UTF-16: save it as UTF-8")
	}
	// An appended authority certificate may have its own mark.
	return bytes.ReplaceAll(content, []byte(byteOrderMark), nil), err
}

// writePrivateFile replaces path durably and atomically, so that a reload never sees part of it.
func writePrivateFile(path string, content []byte) error {
	if err := vfs.ReplaceFile(path, content); err != nil {
		return err
	}
	// A directory may be writable without being readable.
	if err := syncDirectory(filepath.Dir(path)); !errors.Is(err, os.ErrPermission) {
		return err
	}
	return nil
}

// syncDirectory is a variable so that a test can observe it.
var syncDirectory = vfs.SyncDirectory

func encodeCertificates(certificates ...[]byte) (content []byte) {
	for _, certificate := range certificates {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate})...)
	}
	return content
}

// encodeKeyFile returns the key's own certificate, the trusted authorities, then the key.
func encodeKeyFile(key crypto.Signer, certificates ...[]byte) ([]byte, error) {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(encodeCertificates(certificates...), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), nil
}

// parseKeyFile returns the key with its own certificate, and the further certificates.
func parseKeyFile(content []byte) (keyPair tls.Certificate, authorities [][]byte, err error) {
	if keyPair, err = tls.X509KeyPair(content, content); err != nil {
		return tls.Certificate{}, nil, fmt.Errorf("expected a complete UTF-8 PEM file with a certificate and its private key: %w", err)
	}
	keyPair.Certificate, authorities = keyPair.Certificate[:1], keyPair.Certificate[1:]
	keyPair.Leaf, err = x509.ParseCertificate(keyPair.Certificate[0])
	return keyPair, authorities, err
}
