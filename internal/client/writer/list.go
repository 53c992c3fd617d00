package writer

// link is the part of an element that a list uses. Lists are intrusive so that the
// write path does not allocate for them.
type link[T any] struct {
	previous, next *link[T]
	list           *list[T]
	element        *T
}

// list is a doubly linked list. The zero list is empty.
type list[T any] struct {
	head, tail *link[T]
	length     int
}

// getFirst returns the oldest element, or nil.
func (l *list[T]) getFirst() *T {
	if l.head == nil {
		return nil
	}
	return l.head.element
}

// pushBack moves element, whose link is added, to the end of l.
func (l *list[T]) pushBack(added *link[T], element *T) {
	added.unlink()
	*added = link[T]{previous: l.tail, list: l, element: element}
	if l.tail == nil {
		l.head = added
	} else {
		l.tail.next = added
	}
	l.tail = added
	l.length++
}

// listElements returns a snapshot of l, for a loop that changes l.
func (l *list[T]) listElements() []*T {
	elements := make([]*T, 0, l.length)
	for current := l.head; current != nil; current = current.next {
		elements = append(elements, current.element)
	}
	return elements
}

// unlink removes the element from its list, if it is in one.
func (l *link[T]) unlink() {
	if l.list == nil {
		return
	}
	if l.previous == nil {
		l.list.head = l.next
	} else {
		l.previous.next = l.next
	}
	if l.next == nil {
		l.list.tail = l.previous
	} else {
		l.next.previous = l.previous
	}
	l.list.length--
	*l = link[T]{}
}
