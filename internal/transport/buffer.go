package transport

const (
	// chunkBytes is the size at which a send queue starts another buffer, so that
	// a long queue is never copied to grow it.
	chunkBytes = 256 << 10
	// maxPooledBytes is the limit on the capacity that a loop keeps for reuse.
	maxPooledBytes = 16 << 20
)

// bufferPool is a stack of empty buffers that the connections of a loop share, so
// that an idle connection holds none and a busy one gets a buffer that is in cache.
type bufferPool struct {
	buffers       [][]byte
	capacityBytes int
}

func (p *bufferPool) takeBuffer() []byte {
	lastIndex := len(p.buffers) - 1
	if lastIndex < 0 {
		return make([]byte, 0, 2<<10)
	}
	buffer := p.buffers[lastIndex]
	p.buffers[lastIndex] = nil
	p.buffers = p.buffers[:lastIndex]
	p.capacityBytes -= cap(buffer)
	return buffer
}

func (p *bufferPool) returnBuffer(buffer []byte) {
	if cap(buffer) > 0 && p.capacityBytes+cap(buffer) <= maxPooledBytes {
		p.capacityBytes += cap(buffer)
		p.buffers = append(p.buffers, buffer[:0])
	}
}
