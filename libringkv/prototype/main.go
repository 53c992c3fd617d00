// Command prototype compares two designs for the C library; see run.sh. As an executable it
// runs a cluster and publishes a view in shared memory. As a shared library it exports reads.
package main

/*
#include <stdint.h>
typedef struct { uintptr_t value; uint64_t length, version; int64_t lag; } item;
typedef struct { const char *data; int64_t length; } text;
*/
import "C"

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

const keyCount, valueBytes, cellCount, recordBytes = 2000, 3000, 8192, 3072

var (
	view  *ringkv.View
	keys  []string
	items []ringkv.Item
	ctx   = context.Background()
)

func require[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openView(addresses []string, onChange func(ringkv.Item)) *ringkv.Client {
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("key/%04d", index))
	}
	client := require(ringkv.Connect(ctx, ringkv.Config{Addresses: addresses}))
	view = require(client.NewView(ringkv.ViewConfig{OnChange: onChange}))
	require(0, view.Watch(ctx, keys...))
	return client
}

// main publishes each key in one of two records, each with a sequence number, behind a hash table.
func main() {
	file := require(os.Create(os.Args[1]))
	const size = cellCount*8 + 2*keyCount*recordBytes
	require(0, file.Truncate(size))
	memory := require(syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	getWord := func(offset uint64) *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&memory[offset])) }
	cluster := require(ringkvtest.NewCluster(ctx, ringkvtest.Config{NodeCount: 3}))
	defer cluster.Close()
	client := openView(cluster.GetAddresses(), func(item ringkv.Item) {
		word := *(*uint64)(unsafe.Pointer(unsafe.StringData(item.Key)))
		index := word * 0x9e3779b97f4a7c15 >> 51
		for offset := getWord(8 * index).Load(); offset != 0 && getWord(offset+8).Load() != word; offset = getWord(8 * index).Load() {
			index = (index + 1) % cellCount
		}
		offset := uint64(cellCount*8 + 2*require(strconv.Atoi(item.Key[4:]))*recordBytes)
		if getWord(8*index).Load() == offset {
			offset += recordBytes
		}
		getWord(offset).Add(1)
		getWord(offset + 8).Store(word)
		getWord(offset + 16).Store(item.Version.Counter)
		copy(memory[offset+24:], item.Value)
		getWord(offset).Add(1)
		getWord(8 * index).Store(offset)
	})
	writer, value := require(client.OpenWriter(ctx, "prototype")), make([]byte, valueBytes)
	require(rand.Read(value))
	for _, key := range keys {
		writer.PutAsync(key, value)
	}
	require(0, writer.Flush(ctx))
	fmt.Println(strings.Join(cluster.GetAddresses(), ","))
	end := time.Now().Add(require(time.ParseDuration(os.Args[2])))
	for index := 0; time.Now().Before(end); index++ {
		writer.PutAsync(keys[index*7%keyCount], value)
		time.Sleep(time.Millisecond)
	}
}

//export OpenView
func OpenView(addresses *C.char) { openView(strings.Split(C.GoString(addresses), ","), nil) }

func convertItem(item *ringkv.Item) C.item {
	value := uintptr(unsafe.Pointer(unsafe.SliceData(item.Value)))
	return C.item{C.uintptr_t(value), C.uint64_t(len(item.Value)), C.uint64_t(item.Version.Counter), C.int64_t(item.Lag)}
}

// GetItem does not pin the value, so its cost is a lower bound.
//
//export GetItem
func GetItem(key *C.text, result *C.item) {
	item, _ := view.Get(*(*string)(unsafe.Pointer(key)))
	*result = convertItem(&item)
}

//export GetItems
func GetItems(names *C.text, results *C.item) {
	items = view.AppendItems(items[:0], unsafe.Slice((*string)(unsafe.Pointer(names)), keyCount)...)
	for index := range items {
		unsafe.Slice(results, keyCount)[index] = convertItem(&items[index])
	}
}

//export TimeGoTick
func TimeGoTick() int64 {
	start, sum := time.Now(), 0
	for _, key := range keys {
		item, _ := view.Get(key)
		sum += int(item.Value[0])
	}
	return int64(time.Since(start)) + int64(sum&1)
}
