package bufferpool

// FreeList is a stack of objects for reuse. The zero FreeList is empty.
type FreeList[T any] struct{ objects []*T }

// TakeObject returns a zero T, from l if that has one.
func (l *FreeList[T]) TakeObject() *T {
	lastIndex := len(l.objects) - 1
	if lastIndex < 0 {
		return new(T)
	}
	taken := l.objects[lastIndex]
	l.objects = l.objects[:lastIndex]
	return taken
}

// ReturnObject clears unused, and keeps it unless l has maxCount objects.
func (l *FreeList[T]) ReturnObject(unused *T, maxCount int) {
	var zero T
	if *unused = zero; len(l.objects) < maxCount {
		l.objects = append(l.objects, unused)
	}
}
