// Package intrusive has a doubly linked list whose links are fields of its elements, so that adding one allocates nothing.
package intrusive

// Link is the part of an element that a List uses.
type Link[T any] struct {
	previous, next *Link[T]
	list           *List[T]
	element        *T
}

// List is a doubly linked list. The zero List is empty.
type List[T any] struct {
	head, tail *Link[T]
	length     int
}

// GetLength returns the number of elements.
func (l *List[T]) GetLength() int { return l.length }

// GetFirst returns the oldest element, or nil.
func (l *List[T]) GetFirst() *T {
	if l.head == nil {
		return nil
	}
	return l.head.element
}

// PushBack moves element, whose link is added, to the end of l.
func (l *List[T]) PushBack(added *Link[T], element *T) {
	added.Unlink()
	*added = Link[T]{previous: l.tail, list: l, element: element}
	if l.tail == nil {
		l.head = added
	} else {
		l.tail.next = added
	}
	l.tail = added
	l.length++
}

// ListElements returns a snapshot of l, for a loop that changes l.
func (l *List[T]) ListElements() []*T {
	elements := make([]*T, 0, l.length)
	for current := l.head; current != nil; current = current.next {
		elements = append(elements, current.element)
	}
	return elements
}

// Unlink removes the element from its list, if it is in one.
func (l *Link[T]) Unlink() {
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
	*l = Link[T]{}
}
