// The C# binding of libringkv. Compile it into your program with unsafe code allowed.
// ringkv.h documents each call, and docs/c-library.md the rest. It needs C# 7.
using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Text;

namespace RingKV
{
    public enum Status { Ok, Pending, NotWatched, Unavailable, NotOwner, Fenced, Overloaded, TooLarge, OutcomeUnknown, Denied, Closed, Invalid }

    public sealed class RingKVException : Exception
    {
        public Status Status { get; }

        internal RingKVException(Status status) : base(Native.GetLastError()) { Status = status; }
    }

    /// <summary>Bytes that the library owns. They are valid as long as their <see cref="Item"/>.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public unsafe struct Bytes
    {
        readonly byte* data;
        readonly UIntPtr length;

        internal Bytes(byte* data, int length) { this.data = data; this.length = (UIntPtr)length; }

        /// <summary>With <see cref="Length"/>, it makes a ReadOnlySpan without a copy.</summary>
        public byte* Data => data;
        public int Length => (int)length;

        public byte[] ToArray()
        {
            var copy = new byte[Length];
            if (Length > 0) Marshal.Copy((IntPtr)data, copy, 0, Length);
            return copy;
        }

        /// <summary>Decodes UTF-8.</summary>
        public override string ToString() => Length == 0 ? "" : Encoding.UTF8.GetString(data, Length);
    }

    /// <summary>The state of one key. Its bytes are valid until Reader.EndTick, or until its Future is disposed.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Item
    {
        public Bytes Key, Value, Owner;
        public ulong Generation, Counter;
        public long LagNanoseconds;
        internal int isFound, reserved;

        public bool IsFound => isFound != 0;
    }

    /// <summary>Keys in native memory, so that a tick encodes none. Build it once for a working set.</summary>
    public sealed unsafe class KeyList : IDisposable
    {
        internal Bytes* Keys;
        public int Count { get; private set; }

        public KeyList(params string[] keys) : this(Array.ConvertAll(keys, Encoding.UTF8.GetBytes)) { }

        public KeyList(byte[][] encoded)
        {
            long byteCount = (long)encoded.Length * sizeof(Bytes);
            foreach (byte[] key in encoded) byteCount += key.Length;
            Keys = (Bytes*)Marshal.AllocHGlobal((IntPtr)(byteCount + 1));
            byte* next = (byte*)(Keys + encoded.Length);
            foreach (byte[] key in encoded)
            {
                Marshal.Copy(key, 0, (IntPtr)next, key.Length);
                Keys[Count++] = new Bytes(next, key.Length);
                next += key.Length;
            }
        }

        public void Dispose()
        {
            Marshal.FreeHGlobal((IntPtr)Keys);
            Keys = null;
            Count = 0;
        }
    }

    /// <summary>A native object. Dispose it, once no thread uses it; it has no finalizer.</summary>
    public abstract class Handle : IDisposable
    {
        IntPtr pointer;

        internal Handle(IntPtr pointer) { this.pointer = pointer; }
        internal IntPtr Pointer => pointer != IntPtr.Zero ? pointer : throw new ObjectDisposedException(GetType().Name);
        internal abstract void Close(IntPtr closed);

        public void Dispose()
        {
            IntPtr closed = System.Threading.Interlocked.Exchange(ref pointer, IntPtr.Zero);
            if (closed != IntPtr.Zero) Close(closed);
        }
    }

    public sealed unsafe class Future : Handle
    {
        internal Future(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.ringkv_free_future(closed);

        /// <summary>Status.Pending until the operation is complete. It never blocks.</summary>
        public Status Status => Native.ringkv_wait(Pointer, 0);

        /// <summary>The result of Client.FetchTTL, once it has succeeded.</summary>
        public long TTLNanoseconds => Native.ringkv_get_ttl(Pointer);

        /// <summary>Blocks, and returns the result or throws the error. The items are valid until Dispose.</summary>
        public Item[] Wait(long timeoutMilliseconds = -1)
        {
            Native.Check(Native.ringkv_wait(Pointer, timeoutMilliseconds));
            Item* items = Native.ringkv_get_result(Pointer, out UIntPtr count);
            return Native.CopyItems(items, count);
        }

        /// <summary>Is Wait for WriterWatch.Poll.</summary>
        public WriterEvent[] WaitForWriterEvents(long timeoutMilliseconds = -1)
        {
            Native.Check(Native.ringkv_wait(Pointer, timeoutMilliseconds));
            WriterEvent* events = Native.ringkv_get_writer_events(Pointer, out UIntPtr count);
            var copy = new WriterEvent[(int)count];
            for (int index = 0; index < copy.Length; index++) copy[index] = events[index];
            return copy;
        }

        /// <summary>Blocks, throws the error if there is one, and disposes the future.</summary>
        public void WaitAndDispose()
        {
            using (this) Wait();
        }
    }

    public sealed unsafe class Client : Handle
    {
        Client(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.Check(Native.ringkv_close(closed));

        public static Client Connect(string addresses, string credentialsFile = "", ulong clusterID = 0, long timeoutMilliseconds = 0, bool disableCompression = false)
        {
            fixed (byte* addressText = Native.EncodeText(addresses), credentialsText = Native.EncodeText(credentialsFile))
            {
                var config = new Native.Config
                {
                    Addresses = addressText, CredentialsFile = credentialsText, ClusterID = clusterID,
                    TimeoutMilliseconds = timeoutMilliseconds, DisableCompression = disableCompression ? 1 : 0,
                };
                Native.Check(Native.ringkv_connect(&config, out IntPtr client));
                return new Client(client);
            }
        }

        public Future Fetch(params string[] keys) => Native.Start(keys, (list, future) => Native.ringkv_fetch(Pointer, list.Keys, (UIntPtr)list.Count, future));

        public Future FetchTTL(string key) => Native.Start(new[] { key }, (list, future) => Native.ringkv_fetch_ttl(Pointer, list.Keys[0], future));

        public View OpenView(long maxBytes = 0)
        {
            Native.Check(Native.ringkv_open_view(Pointer, maxBytes, out IntPtr view));
            return new View(view);
        }

        public Writer OpenWriter(string name, ulong ifEpoch = 0, long leaseMilliseconds = 0)
        {
            var options = new Native.WriterOptions { IfEpoch = ifEpoch, LeaseMilliseconds = leaseMilliseconds };
            Native.Check(Native.ringkv_open_writer(Pointer, Native.EncodeText(name), &options, out IntPtr writer));
            return new Writer(writer);
        }

        public WriterWatch WatchWriters(string prefix)
        {
            IntPtr watch;
            using (var list = new KeyList(prefix)) Native.Check(Native.ringkv_open_writer_watch(Pointer, list.Keys[0], out watch));
            return new WriterWatch(watch);
        }
    }

    /// <summary>The state of a writer name. Name is valid until its Future is disposed.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct WriterEvent
    {
        public Bytes Name;
        public ulong Epoch;
        internal int isAlive;

        public bool IsAlive => isAlive != 0;
    }

    public sealed unsafe class WriterWatch : Handle
    {
        internal WriterWatch(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.ringkv_close_writer_watch(closed);

        /// <summary>Future.WaitForWriterEvents returns its result.</summary>
        public Future Poll() => Native.Start(new string[0], (list, future) => Native.ringkv_poll_writers(Pointer, future));
    }

    public sealed unsafe class View : Handle
    {
        internal View(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.ringkv_close_view(closed);

        public long LagNanoseconds => Native.ringkv_get_lag(Pointer);
        public void SetTick(TimeSpan delay, TimeSpan interval) => Native.Check(Native.ringkv_set_tick(Pointer, delay.Ticks * 100, interval.Ticks * 100));
        public Future Watch(params string[] keys) => Native.Start(keys, (list, future) => Native.ringkv_watch(Pointer, list.Keys, (UIntPtr)list.Count, future));
        public Future Unwatch(params string[] keys) => Native.Start(keys, (list, future) => Native.ringkv_unwatch(Pointer, list.Keys, (UIntPtr)list.Count, future));
        public Future WatchPrefix(string prefix) => Native.Start(new[] { prefix }, (list, future) => Native.ringkv_watch_prefix(Pointer, list.Keys[0], future));
        public Future UnwatchPrefix(string prefix) => Native.Start(new[] { prefix }, (list, future) => Native.ringkv_unwatch_prefix(Pointer, list.Keys[0], future));

        public Reader OpenReader()
        {
            Native.Check(Native.ringkv_open_reader(Pointer, out IntPtr reader));
            return new Reader(reader);
        }
    }

    /// <summary>Reads a view from memory. One thread at a time may use it.</summary>
    public sealed unsafe class Reader : Handle
    {
        internal Reader(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.ringkv_close_reader(closed);

        /// <summary>Returns false if key is not watched. It leaves item.Key empty.</summary>
        public bool TryGet(string key, out Item item)
        {
            byte[] encoded = Encoding.UTF8.GetBytes(key);
            Status status;
            fixed (byte* data = encoded) status = Native.ringkv_get(Pointer, new Bytes(data, encoded.Length), out item);
            item.Key = default(Bytes);
            return CheckWatched(status);
        }

        /// <summary>Sets an item for each key without allocating, and returns false if any is not watched.</summary>
        public bool TryGetMany(KeyList keys, Item[] items)
        {
            if (items.Length < keys.Count) throw new ArgumentException($"items has {items.Length} elements for {keys.Count} keys");
            fixed (Item* results = items) return CheckWatched(Native.ringkv_get_many(Pointer, keys.Keys, (UIntPtr)keys.Count, results));
        }

        /// <summary>The items are valid until the next TakeChanges or EndTick.</summary>
        public Item[] TakeChanges()
        {
            Native.Check(Native.ringkv_take_changes(Pointer, out Item* items, out UIntPtr count));
            return Native.CopyItems(items, count);
        }

        public void EndTick() => Native.ringkv_end_tick(Pointer);

        static bool CheckWatched(Status status)
        {
            if (status != Status.NotWatched) Native.Check(status);
            return status == Status.Ok;
        }
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct PutOptions
    {
        public long TTLMilliseconds;
        int isEphemeral;

        public bool IsEphemeral { get => isEphemeral != 0; set => isEphemeral = value ? 1 : 0; }
    }

    /// <summary>Writes to keys with one {tag}, for Writer.Commit, which copies their values.</summary>
    public sealed class Batch
    {
        internal readonly List<string> Keys = new List<string>();
        internal readonly List<byte[]> Values = new List<byte[]>();
        internal readonly List<Native.Write> Writes = new List<Native.Write>();

        public Batch Put(string key, byte[] value, PutOptions options = default(PutOptions)) => Add(Native.WriteKind.Put, key, value, options);
        public Batch Delete(string key) => Add(Native.WriteKind.Delete, key, new byte[0]);

        /// <summary>If finalValue is null, the key keeps its value.</summary>
        public Batch Release(string key, byte[] finalValue = null) =>
            finalValue == null ? Add(Native.WriteKind.ReleaseKeepValue, key, new byte[0]) : Add(Native.WriteKind.Release, key, finalValue);

        Batch Add(Native.WriteKind kind, string key, byte[] value, PutOptions options = default(PutOptions))
        {
            Values.Add(value ?? throw new ArgumentNullException(nameof(value)));
            Keys.Add(key);
            Writes.Add(new Native.Write { Kind = kind, Options = options });
            return this;
        }
    }

    /// <summary>No method but Dispose waits for the network.</summary>
    public sealed unsafe class Writer : Handle
    {
        internal Writer(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.Check(Native.ringkv_close_writer(closed));

        public ulong Epoch => Native.ringkv_get_epoch(Pointer);

        /// <summary>Starts a write whose failure only Flush and Dispose report.</summary>
        public void Put(string key, byte[] value, PutOptions options = default(PutOptions)) => Native.Check(StartPut(key, value, options, null));

        public Future PutWithFuture(string key, byte[] value, PutOptions options = default(PutOptions))
        {
            IntPtr future;
            Native.Check(StartPut(key, value, options, &future));
            return new Future(future);
        }

        public Future Delete(string key) => Native.Start(new[] { key }, (list, future) => Native.ringkv_delete(Pointer, list.Keys[0], future));
        public Future Acquire(string key, bool isForced = false) => Native.Start(new[] { key }, (list, future) => Native.ringkv_acquire(Pointer, list.Keys[0], isForced ? 1 : 0, future));
        public Future LoadOwnKeys(string prefix) => Native.Start(new[] { prefix }, (list, future) => Native.ringkv_load_own_keys(Pointer, list.Keys[0], future));
        public Future Adopt(string name, ulong epoch) => Native.Start(new[] { name }, (list, future) => Native.ringkv_adopt(Pointer, list.Keys[0], epoch, future));
        public Future Flush() => Native.Start(new string[0], (list, future) => Native.ringkv_flush(Pointer, future));

        /// <summary>If finalValue is null, the key keeps its value.</summary>
        public Future Release(string key, byte[] finalValue = null) => Native.Start(new[] { key }, (list, future) =>
        {
            fixed (byte* data = finalValue)
            {
                var value = new Bytes(data, finalValue?.Length ?? 0);
                return Native.ringkv_release(Pointer, list.Keys[0], finalValue == null ? null : &value, future);
            }
        });

        public Future AcquireGroup(string[] keys, bool isForced = false) =>
            Native.Start(keys, (list, future) => Native.ringkv_acquire_group(Pointer, list.Keys, (UIntPtr)list.Count, isForced ? 1 : 0, future));

        /// <summary>Dispose the future at once to leave a failure to Flush.</summary>
        public Future Commit(Batch batch) => Native.Start(batch.Keys.ToArray(), (keys, future) =>
        {
            Native.Write[] writes = batch.Writes.ToArray();
            using (var values = new KeyList(batch.Values.ToArray()))
            {
                for (int index = 0; index < writes.Length; index++)
                {
                    writes[index].Key = keys.Keys[index];
                    writes[index].Value = values.Keys[index];
                }
                fixed (Native.Write* first = writes) return Native.ringkv_commit(Pointer, first, (UIntPtr)writes.Length, future);
            }
        });

        Status StartPut(string key, byte[] value, PutOptions options, IntPtr* future)
        {
            byte[] encoded = Encoding.UTF8.GetBytes(key);
            fixed (byte* keyData = encoded, valueData = value)
            {
                return Native.ringkv_put_with_options(Pointer, new Bytes(keyData, encoded.Length), new Bytes(valueData, value.Length), options, future);
            }
        }
    }

    static unsafe class Native
    {
        const string Library = "ringkv";

        [StructLayout(LayoutKind.Sequential)]
        public struct Config
        {
            public byte* Addresses, CredentialsFile;
            public ulong ClusterID;
            public long TimeoutMilliseconds;
            public int DisableCompression;
        }

        [StructLayout(LayoutKind.Sequential)]
        public struct WriterOptions
        {
            public ulong IfEpoch;
            public long LeaseMilliseconds;
        }

        public enum WriteKind { Put, Delete, Release, ReleaseKeepValue }

        [StructLayout(LayoutKind.Sequential)]
        public struct Write
        {
            public WriteKind Kind;
            public Bytes Key, Value;
            public PutOptions Options;
        }

        public delegate Status Operation(KeyList keys, IntPtr* future);

        public static Future Start(string[] keys, Operation operation)
        {
            IntPtr future;
            using (var list = new KeyList(keys)) Check(operation(list, &future));
            return new Future(future);
        }

        public static void Check(Status status)
        {
            if (status != Status.Ok) throw new RingKVException(status);
        }

        public static byte[] EncodeText(string text) =>
            text.IndexOf('\0') < 0 ? Encoding.UTF8.GetBytes(text + "\0") : throw new ArgumentException("a name, address or path contains U+0000");

        public static string GetLastError()
        {
            byte* text = ringkv_get_last_error();
            int length = 0;
            while (text[length] != 0) length++;
            return new Bytes(text, length).ToString();
        }

        public static Item[] CopyItems(Item* items, UIntPtr count)
        {
            var copy = new Item[(int)count];
            for (int index = 0; index < copy.Length; index++) copy[index] = items[index];
            return copy;
        }

        [DllImport(Library)] static extern byte* ringkv_get_last_error();
        [DllImport(Library)] public static extern Status ringkv_wait(IntPtr future, long timeoutMilliseconds);
        [DllImport(Library)] public static extern Item* ringkv_get_result(IntPtr future, out UIntPtr count);
        [DllImport(Library)] public static extern void ringkv_free_future(IntPtr future);
        [DllImport(Library)] public static extern Status ringkv_connect(Config* config, out IntPtr client);
        [DllImport(Library)] public static extern Status ringkv_close(IntPtr client);
        [DllImport(Library)] public static extern Status ringkv_fetch(IntPtr client, Bytes* keys, UIntPtr count, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_fetch_ttl(IntPtr client, Bytes key, IntPtr* future);
        [DllImport(Library)] public static extern long ringkv_get_ttl(IntPtr future);
        [DllImport(Library)] public static extern Status ringkv_open_view(IntPtr client, long maxBytes, out IntPtr view);
        [DllImport(Library)] public static extern void ringkv_close_view(IntPtr view);
        [DllImport(Library)] public static extern Status ringkv_watch(IntPtr view, Bytes* keys, UIntPtr count, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_watch_prefix(IntPtr view, Bytes prefix, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_unwatch(IntPtr view, Bytes* keys, UIntPtr count, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_unwatch_prefix(IntPtr view, Bytes prefix, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_set_tick(IntPtr view, long delayNanoseconds, long intervalNanoseconds);
        [DllImport(Library)] public static extern long ringkv_get_lag(IntPtr view);
        [DllImport(Library)] public static extern Status ringkv_open_reader(IntPtr view, out IntPtr reader);
        [DllImport(Library)] public static extern void ringkv_close_reader(IntPtr reader);
        [DllImport(Library)] public static extern Status ringkv_get(IntPtr reader, Bytes key, out Item item);
        [DllImport(Library)] public static extern Status ringkv_get_many(IntPtr reader, Bytes* keys, UIntPtr count, Item* items);
        [DllImport(Library)] public static extern Status ringkv_take_changes(IntPtr reader, out Item* items, out UIntPtr count);
        [DllImport(Library)] public static extern void ringkv_end_tick(IntPtr reader);
        [DllImport(Library)] public static extern Status ringkv_open_writer(IntPtr client, byte[] name, WriterOptions* options, out IntPtr writer);
        [DllImport(Library)] public static extern ulong ringkv_get_epoch(IntPtr writer);
        [DllImport(Library)] public static extern Status ringkv_close_writer(IntPtr writer);
        [DllImport(Library)] public static extern Status ringkv_put_with_options(IntPtr writer, Bytes key, Bytes value, PutOptions options, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_delete(IntPtr writer, Bytes key, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_release(IntPtr writer, Bytes key, Bytes* finalValue, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_acquire(IntPtr writer, Bytes key, int isForced, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_acquire_group(IntPtr writer, Bytes* keys, UIntPtr count, int isForced, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_commit(IntPtr writer, Write* writes, UIntPtr count, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_load_own_keys(IntPtr writer, Bytes prefix, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_flush(IntPtr writer, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_open_writer_watch(IntPtr client, Bytes prefix, out IntPtr watch);
        [DllImport(Library)] public static extern void ringkv_close_writer_watch(IntPtr watch);
        [DllImport(Library)] public static extern Status ringkv_poll_writers(IntPtr watch, IntPtr* future);
        [DllImport(Library)] public static extern WriterEvent* ringkv_get_writer_events(IntPtr future, out UIntPtr count);
        [DllImport(Library)] public static extern Status ringkv_adopt(IntPtr writer, Bytes name, ulong epoch, IntPtr* future);
    }
}
