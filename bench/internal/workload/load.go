package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// maxBaseDepth ends a cycle of base files.
const maxBaseDepth = 8

// Load reads the workload file at path, on top of its base files, and validates the result.
func Load(path string) (*Workload, error) {
	var workload Workload
	if err := workload.applyFile(path, 0); err != nil {
		return nil, err
	}
	if err := workload.validate(); err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return &workload, nil
}

// Parse decodes and validates a workload. Its base is relative to the working directory.
func Parse(data []byte) (*Workload, error) {
	var workload Workload
	if err := workload.applyFields(data, ".", 0); err != nil {
		return nil, err
	}
	return &workload, workload.validate()
}

func (w *Workload) applyFile(path string, depth int) error {
	if depth > maxBaseDepth {
		return fmt.Errorf("base files nest more than %d deep", maxBaseDepth)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read workload: %w", err)
	}
	if err := w.applyFields(data, filepath.Dir(path), depth); err != nil {
		return fmt.Errorf("workload %s: %w", path, err)
	}
	return nil
}

// applyFields applies the base that data names, and then the other fields of data.
func (w *Workload) applyFields(data []byte, directory string, depth int) error {
	var header struct {
		Base string `json:"base"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return err
	}
	if header.Base != "" {
		if err := w.applyFile(filepath.Join(directory, header.Base), depth+1); err != nil {
			return err
		}
	}
	// These lists shadow the lists of w, whose elements the decoder would reuse without clearing them.
	fields := struct {
		*Workload
		Base    string            `json:"base"`
		Classes []json.RawMessage `json:"classes"`
		Bursts  []Burst           `json:"bursts"`
		Faults  []Fault           `json:"faults"`
	}{Workload: w}
	if err := decodeStrictly(data, &fields); err != nil {
		return err
	}
	replaceList(&w.Bursts, fields.Bursts)
	replaceList(&w.Faults, fields.Faults)
	inheritedCount := len(w.Classes)
	for _, classData := range fields.Classes {
		if err := w.applyClass(classData, inheritedCount); err != nil {
			return err
		}
	}
	return nil
}

// applyClass overrides the one of the first inheritedCount classes that has the same prefix, or else adds a class.
func (w *Workload) applyClass(data []byte, inheritedCount int) error {
	class := Class{PrefixCount: 1}
	if err := decodeStrictly(data, &class); err != nil {
		return err
	}
	index := slices.IndexFunc(w.Classes[:inheritedCount], func(inherited Class) bool { return inherited.Prefix == class.Prefix })
	if index < 0 {
		w.Classes = append(w.Classes, class)
		return nil
	}
	if class.Readers != nil {
		w.Classes[index].Readers = nil
	}
	return decodeStrictly(data, &w.Classes[index])
}

// replaceList leaves list unchanged if replacement is nil, which means that its field was absent.
func replaceList[T any](list *[]T, replacement []T) {
	if replacement != nil {
		*list = replacement
	}
}

func decodeStrictly(data []byte, destination any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(destination)
}
