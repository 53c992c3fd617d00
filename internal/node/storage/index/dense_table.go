package index

const elementsPerPage = 512

// denseTable holds what only some cells have, at the positions below count, in no order. It grows and shrinks by pages.
type denseTable[T any] struct {
	pages []*[elementsPerPage]T
	count int
}

func (t *denseTable[T]) getElement(position uint32) *T {
	return &t.pages[position/elementsPerPage][position%elementsPerPage]
}

func (t *denseTable[T]) getLast() *T { return t.getElement(uint32(t.count - 1)) }

func (t *denseTable[T]) addElement(added *T) (position uint32) {
	if t.count == len(t.pages)*elementsPerPage {
		t.pages = append(t.pages, new([elementsPerPage]T))
	}
	t.count++
	*t.getLast() = *added
	return uint32(t.count - 1)
}

// removeElement moves the last element to position. The caller must update that element's cell.
func (t *denseTable[T]) removeElement(position uint32) {
	*t.getElement(position) = *t.getLast()
	t.count--
	if lastPage := len(t.pages) - 1; t.count < (lastPage-1)*elementsPerPage {
		t.pages[lastPage], t.pages = nil, t.pages[:lastPage]
	}
}
