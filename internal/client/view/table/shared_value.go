package table

// minExternalValueBytes is the size from which a value's memory is worth the allocation that frees it.
const minExternalValueBytes = 128

// ShareValue replaces the entry by one that uses the copy of its value at address, which the garbage collector does not see.
func (l *Lookup) ShareValue(address *byte) {
	if held := l.Entry; held.valueLength >= minExternalValueBytes {
		shared, _ := allocateEntry(held.GetKey(), held.version, held.GetOwner(), int(held.valueLength), held.getTrailer(), held.flags|flagExternal)
		*shared.getValueAddress() = address
		l.Replace(shared)
	}
}

// UnshareValue undoes ShareValue.
func (l *Lookup) UnshareValue() {
	if l.Entry.flags&flagExternal != 0 {
		l.Replace(l.Entry.copyWithout(flagExternal))
	}
}
