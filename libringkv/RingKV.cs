// The C# binding of libringkv. Compile it into your program with unsafe code allowed.
// ringkv.h documents each call, and docs/c-library.md the rest. It needs C# 7.
#if NETCOREAPP3_0_OR_GREATER
// It has no nullable annotations, and Mono's compiler refuses the directive that would say so.
#pragma warning disable CS8600, CS8602, CS8603, CS8604, CS8618, CS8625
#endif
using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace RingKV
{
    public enum Status { Ok, Pending, NotWatched, Unavailable, NotOwner, Fenced, Overloaded, TooLarge, OutcomeUnknown, Denied, Closed, Invalid, NotFound, Exists, Conflict, InboxFull }

    public sealed class RingKVException : Exception
    {
        public Status Status { get; }

        internal RingKVException(Status status) : base(Native.GetLastError()) { Status = status; }
    }

    /// <summary>Tracks the library's memory behind some items. Version advances whenever that memory may be freed.</summary>
    sealed class Lifetime
    {
        public long Version;
        /// <summary>The calls that advance Version, for an error message.</summary>
        public string EndingCalls;
    }

    /// <summary>A key, value or name. An access to memory that the library may have freed throws ObjectDisposedException.</summary>
    public unsafe struct Bytes
    {
        readonly Native.Bytes native;
        readonly Lifetime lifetime;
        readonly long version;
        // The contents, for the result of a future, which outlives its native memory.
        readonly byte[] copy;

        internal Bytes(Native.Bytes native, Lifetime lifetime, long version, byte[] copy)
        {
            this.native = native;
            this.lifetime = lifetime;
            this.version = version;
            this.copy = copy;
        }

        /// <summary>With <see cref="Length"/>, it makes a ReadOnlySpan without a copy. The pointer is valid until Reader.EndTick, or until the Future is disposed.</summary>
        public byte* Data => lifetime == null || lifetime.Version == version ? native.Data :
            throw new ObjectDisposedException(nameof(Bytes), $"the bytes were valid until {lifetime.EndingCalls}: call ToArray or ToString before that");
        public int Length => native.Length;

        public byte[] ToArray() => copy != null ? (byte[])copy.Clone() : new Native.Bytes(Data, Length).ToArray();

        /// <summary>Decodes UTF-8.</summary>
        public override string ToString() => copy != null ? Encoding.UTF8.GetString(copy) : new Native.Bytes(Data, Length).ToString();
    }

    /// <summary>The state of one key. The bytes of a Reader's item are valid until its EndTick. The bytes of a Future's item stay valid.</summary>
    public struct Item
    {
        internal Native.Item native;
        internal Lifetime lifetime;
        internal long version;
        // The key, value and owner of a future's item.
        internal byte[][] copies;

        public Bytes Key => new Bytes(native.Key, lifetime, version, copies?[0]);
        public Bytes Value => new Bytes(native.Value, lifetime, version, copies?[1]);
        public Bytes Owner => new Bytes(native.Owner, lifetime, version, copies?[2]);
        public ulong Generation => native.Generation;
        public ulong Counter => native.Counter;
        public long LagNanoseconds => native.LagNanoseconds;
        public bool IsFound => native.IsFound != 0;

        // It stores a reference only if that changes, since each such store runs the collector's write barrier.
        internal void Borrow(ref Native.Item source, Lifetime owner)
        {
            native = source;
            version = owner.Version;
            if (lifetime != owner) lifetime = owner;
            copies = null;
        }
    }

    /// <summary>A native object. Dispose it; it has no finalizer. A later call throws ObjectDisposedException.</summary>
    public abstract class Handle : IDisposable
    {
        readonly IntPtr pointer;
        // One for each Reference, and one until Dispose. The object is closed at 0.
        int referenceCount = 1, isDisposed;
        /// <summary>Whether OpenHandles has it.</summary>
        internal bool IsRegistered;

        internal Handle(IntPtr pointer) { this.pointer = pointer; }
        internal abstract void Close(IntPtr closed);
        /// <summary>If it is true, Dispose waits for the calls of other threads, so that the error of Close is its own.</summary>
        internal virtual bool CanCloseFail => false;

        /// <summary>Keeps the native object open.</summary>
        internal struct Reference : IDisposable
        {
            internal Handle Target;

            public IntPtr Pointer => Target.pointer;
            public void Dispose() => Target.RemoveReference();
        }

        internal Reference AddReference()
        {
            for (;;)
            {
                int count = Volatile.Read(ref referenceCount);
                if (count == 0 || Volatile.Read(ref isDisposed) != 0) throw new ObjectDisposedException(GetType().Name);
                if (Interlocked.CompareExchange(ref referenceCount, count + 1, count) == count) return new Reference { Target = this };
            }
        }

        void RemoveReference()
        {
            if (Interlocked.Decrement(ref referenceCount) == 0) Close(pointer);
        }

        public void Dispose()
        {
            if (Interlocked.Exchange(ref isDisposed, 1) != 0) return;
            if (IsRegistered) OpenHandles.Remove(this);
            if (CanCloseFail)
            {
                SpinWait.SpinUntil(() => Interlocked.CompareExchange(ref referenceCount, 0, 1) == 1);
                Close(pointer);
            }
            else RemoveReference();
        }

        /// <summary>Is Dispose on a thread of the pool, since closing a client or a writer waits for the network.</summary>
        public Task DisposeAsync() => Task.Run(new Action(Dispose));

        internal unsafe delegate Status Operation(IntPtr handle, Native.Bytes* keys, IntPtr* future);

        /// <summary>Starts an operation whose outcome is a future.</summary>
        internal Future Start(Operation operation, params string[] keys) => Start(operation, new KeyList(keys));

        /// <summary>It disposes list.</summary>
        internal unsafe Future Start(Operation operation, KeyList list)
        {
            IntPtr future;
            using (list)
            using (Reference self = AddReference()) Native.Check(operation(self.Pointer, list.Keys, &future));
            return new Future(future);
        }
    }

    /// <summary>
    /// The library outlives a managed domain, and would go on renewing the leases of its writers.
    /// So the clients, writers, views, watches and readers of a domain are disposed when it is unloaded.
    /// </summary>
    sealed class OpenHandles
    {
        static readonly OpenHandles instance = new OpenHandles();
        readonly HashSet<Handle> handles = new HashSet<Handle>();

        OpenHandles()
        {
#if NETCOREAPP3_0_OR_GREATER
            var context = System.Runtime.Loader.AssemblyLoadContext.GetLoadContext(typeof(OpenHandles).Assembly);
            if (context.IsCollectible) context.Unloading += _ => { if (!IsProcessExiting()) HandleUnload(); };
#else
            // The default domain ends with its process, which must leave a lease to lapse as a crash does.
            if (AppDomain.CurrentDomain.IsDefaultAppDomain()) GC.SuppressFinalize(this);
            else AppDomain.CurrentDomain.DomainUnload += (sender, arguments) => HandleUnload();
#endif
        }

#if NETCOREAPP3_0_OR_GREATER
        // .NET also raises Unloading for every context at the end of the process, before any public sign of that.
        static bool IsProcessExiting() => Array.Exists(new System.Diagnostics.StackTrace().GetFrames(), frame => frame.GetMethod()?.Name == "OnProcessExit");
#endif

        // It runs in an unload only, once the domain's threads have ended, and so none has a pointer into a reader.
        ~OpenHandles() { DisposeHandles(handle => true); }

        static void HandleUnload()
        {
            foreach (RingKVException error in DisposeAllButReaders()) Console.Error.WriteLine($"RingKV: a flush before the unload failed: {error.Message}");
        }

        internal static T Add<T>(T handle) where T : Handle
        {
            handle.IsRegistered = true;
            lock (instance.handles) instance.handles.Add(handle);
            return handle;
        }

        internal static void Remove(Handle handle)
        {
            lock (instance.handles) instance.handles.Remove(handle);
        }

        /// <summary>Returns the errors of the final flushes.</summary>
        internal static RingKVException[] DisposeAllButReaders() => instance.DisposeHandles(handle => !(handle is Reader));

        RingKVException[] DisposeHandles(Predicate<Handle> isSelected)
        {
            List<Handle> selected;
            lock (handles) selected = new List<Handle>(handles).FindAll(isSelected);
            // A client flushes its writers concurrently, so an unavailable cluster costs one timeout for each client.
            selected.Sort((left, right) => (right is Client).CompareTo(left is Client));
            var errors = new List<RingKVException>();
            foreach (Handle handle in selected)
            {
                try { handle.Dispose(); }
                catch (RingKVException error) { errors.Add(error); }
            }
            return errors.ToArray();
        }
    }

    /// <summary>Completes a task for each awaited future. One thread serves them all, and exists only while there are any.</summary>
    static class CompletionThread
    {
        // Bounds the time for which the thread is in native code, where it would delay the unload of its domain.
        const long PollIntervalMilliseconds = 100;
        // The waiters of each future. Its lock also guards queue, which is zero if there is no thread.
        static readonly Dictionary<IntPtr, List<TaskCompletionSource<bool>>> waiters = new Dictionary<IntPtr, List<TaskCompletionSource<bool>>>();
        static IntPtr queue;

        /// <summary>Completes once future has, without observing its outcome. The caller must keep future open until then.</summary>
        internal static async Task WaitAsync(IntPtr future, CancellationToken cancellationToken)
        {
            var waiter = new TaskCompletionSource<bool>(TaskCreationOptions.RunContinuationsAsynchronously);
            lock (waiters)
            {
                if (queue == IntPtr.Zero) StartThread();
                Native.Check(Native.ringkv_notify_on_completion(future, queue));
                if (!waiters.ContainsKey(future)) waiters.Add(future, new List<TaskCompletionSource<bool>>());
                waiters[future].Add(waiter);
            }
            using (cancellationToken.Register(() => CancelWaiter(future, waiter, cancellationToken))) await waiter.Task.ConfigureAwait(false);
        }

        static void CancelWaiter(IntPtr future, TaskCompletionSource<bool> waiter, CancellationToken cancellationToken)
        {
            lock (waiters)
            {
                if (!waiter.TrySetCanceled(cancellationToken)) return;
                waiters[future].Remove(waiter);
                if (waiters[future].Count == 0) waiters.Remove(future);
            }
        }

        static void StartThread()
        {
            Native.Check(Native.ringkv_open_completion_queue(out IntPtr opened));
            new Thread(() =>
            {
                try { while (DispatchCompletion(opened)) { } }
                finally { Native.ringkv_close_completion_queue(opened); }
            }) { IsBackground = true, Name = "RingKV completions" }.Start();
            queue = opened;
        }

        /// <summary>Returns false if the thread must end.</summary>
        static bool DispatchCompletion(IntPtr source)
        {
            Native.ringkv_take_completion(source, PollIntervalMilliseconds, out IntPtr future);
            lock (waiters)
            {
                if (waiters.TryGetValue(future, out List<TaskCompletionSource<bool>> completed))
                {
                    waiters.Remove(future);
                    completed.ForEach(waiter => waiter.SetResult(true));
                }
                Native.ringkv_free_future(future);
                if (future == IntPtr.Zero && waiters.Count == 0) queue = IntPtr.Zero;
                return queue != IntPtr.Zero;
            }
        }
    }

    /// <summary>Keys in native memory, so that a tick encodes none. Build it once for a working set.</summary>
    public sealed unsafe class KeyList : Handle
    {
        internal Native.Bytes* Keys => (Native.Bytes*)memory;
        readonly IntPtr memory;
        public int Count { get; }

        public KeyList(params string[] keys) : this(Array.ConvertAll(keys, Native.StrictUTF8.GetBytes)) { }
        public KeyList(byte[][] encoded) : this(CopyKeys(encoded), encoded.Length) { }
        KeyList(IntPtr memory, int count) : base(memory) { this.memory = memory; Count = count; }
        internal override void Close(IntPtr closed) => Marshal.FreeHGlobal(closed);

        static IntPtr CopyKeys(byte[][] encoded)
        {
            long byteCount = (long)encoded.Length * sizeof(Native.Bytes);
            foreach (byte[] key in encoded) byteCount += key.Length;
            var keys = (Native.Bytes*)Marshal.AllocHGlobal((IntPtr)(byteCount + 1));
            byte* next = (byte*)(keys + encoded.Length);
            for (int index = 0; index < encoded.Length; next += encoded[index++].Length)
            {
                Marshal.Copy(encoded[index], 0, (IntPtr)next, encoded[index].Length);
                keys[index] = new Native.Bytes(next, encoded[index].Length);
            }
            return (IntPtr)keys;
        }
    }

    /// <summary>The outcome of an operation. "await future" is AsTask.</summary>
    public sealed class Future : Handle
    {
        readonly Lifetime lifetime = new Lifetime { EndingCalls = "Future.Dispose" };

        internal Future(IntPtr pointer) : base(pointer) { }

        internal override void Close(IntPtr closed)
        {
            lifetime.Version++;
            Native.ringkv_free_future(closed);
        }

        /// <summary>Status.Pending until the operation is complete. It never blocks. Like Wait, it reports an error in place of Flush.</summary>
        public Status Status { get { using (Reference self = AddReference()) return Native.ringkv_wait(self.Pointer, 0); } }

        /// <summary>The result of Client.FetchTTL, once it has succeeded.</summary>
        public long TTLNanoseconds { get { using (Reference self = AddReference()) return Native.ringkv_get_ttl(self.Pointer); } }

        /// <summary>Blocks, and returns a copy of the result or throws the error.</summary>
        public Item[] Wait(long timeoutMilliseconds = -1)
        {
            using (Reference self = AddReference())
            {
                Native.Check(Native.ringkv_wait(self.Pointer, timeoutMilliseconds));
                return CopyItems(self.Pointer);
            }
        }

        /// <summary>Is Wait without blocking a thread. A cancellation ends only the wait: the operation goes on, and Flush reports a write's failure.</summary>
        public Task<Item[]> WaitAsync(CancellationToken cancellationToken = default(CancellationToken)) => WaitAndCopyAsync(CopyItems, cancellationToken);

        /// <summary>Is WaitAsync, and disposes the future.</summary>
        public Task<Item[]> AsTask(CancellationToken cancellationToken = default(CancellationToken))
        {
            using (this) return WaitAsync(cancellationToken);
        }

        public TaskAwaiter<Item[]> GetAwaiter() => AsTask().GetAwaiter();

        /// <summary>Returns a copy of the result without blocking. A failed Scan, LoadOwnKeys or Adopt has the keys that it reached, and a refused conditional write the newest item.</summary>
        public Item[] GetResult()
        {
            using (Reference self = AddReference()) return CopyItems(self.Pointer);
        }

        /// <summary>Is Wait for WriterWatch.Poll.</summary>
        public WriterEvent[] WaitForWriterEvents(long timeoutMilliseconds = -1)
        {
            using (Reference self = AddReference())
            {
                Native.Check(Native.ringkv_wait(self.Pointer, timeoutMilliseconds));
                return CopyWriterEvents(self.Pointer);
            }
        }

        /// <summary>Is WaitAsync for WriterWatch.Poll.</summary>
        public Task<WriterEvent[]> WaitForWriterEventsAsync(CancellationToken cancellationToken = default(CancellationToken)) =>
            WaitAndCopyAsync(CopyWriterEvents, cancellationToken);

        /// <summary>Blocks, throws the error if there is one, and disposes the future.</summary>
        public void WaitAndDispose()
        {
            using (this)
            using (Reference self = AddReference()) Native.Check(Native.ringkv_wait(self.Pointer, -1));
        }

        async Task<T> WaitAndCopyAsync<T>(Func<IntPtr, T> copyResult, CancellationToken cancellationToken)
        {
            using (Reference self = AddReference())
            {
                await CompletionThread.WaitAsync(self.Pointer, cancellationToken).ConfigureAwait(false);
                Native.Check(Native.ringkv_wait(self.Pointer, 0));
                return copyResult(self.Pointer);
            }
        }

        unsafe Item[] CopyItems(IntPtr future)
        {
            Native.Item* source = Native.ringkv_get_result(future, out UIntPtr count);
            var items = new Item[(int)count];
            for (int index = 0; index < items.Length; index++, source++)
            {
                items[index].Borrow(ref *source, lifetime);
                items[index].copies = new[] { source->Key.ToArray(), source->Value.ToArray(), source->Owner.ToArray() };
            }
            return items;
        }

        unsafe WriterEvent[] CopyWriterEvents(IntPtr future)
        {
            Native.WriterEvent* source = Native.ringkv_get_writer_events(future, out UIntPtr count);
            var events = new WriterEvent[(int)count];
            for (int index = 0; index < events.Length; index++, source++)
            {
                events[index] = new WriterEvent
                {
                    Name = new Bytes(source->Name, lifetime, 0, source->Name.ToArray()), Epoch = source->Epoch, IsAlive = source->IsAlive != 0, State = source->State,
                };
            }
            return events;
        }
    }

    public sealed unsafe class Client : Handle
    {
        Client(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.Check(Native.ringkv_close(closed));
        internal override bool CanCloseFail => true;

        /// <summary>The client prefers the nodes of rack, whose default is $RINGKV_RACK.</summary>
        public static Client Connect(string addresses, string credentialsFile = "", ulong clusterID = 0, long timeoutMilliseconds = 0, bool disableCompression = false, string rack = "") =>
            Open(addresses, false, credentialsFile, clusterID, timeoutMilliseconds, disableCompression, rack);

        /// <summary>Is Connect through processes of "ringkv relay". The client then dials no node.</summary>
        public static Client ConnectToRelays(string relays, string credentialsFile = "", ulong clusterID = 0, long timeoutMilliseconds = 0, bool disableCompression = false, string rack = "") =>
            Open(relays, true, credentialsFile, clusterID, timeoutMilliseconds, disableCompression, rack);

        static Client Open(string addresses, bool usesRelays, string credentialsFile, ulong clusterID, long timeoutMilliseconds, bool disableCompression, string rack)
        {
            fixed (byte* addressText = Native.EncodeText(addresses), credentialsText = Native.EncodeText(credentialsFile), rackText = Native.EncodeText(rack))
            {
                var config = new Native.Config
                {
                    Addresses = addressText, CredentialsFile = credentialsText, ClusterID = clusterID,
                    TimeoutMilliseconds = timeoutMilliseconds, DisableCompression = disableCompression ? 1 : 0,
                };
                IntPtr client;
                Native.Check(usesRelays ? Native.ringkv_connect_to_relays(&config, rackText, out client) : Native.ringkv_connect_in_rack(&config, rackText, out client));
                return OpenHandles.Add(new Client(client));
            }
        }

        /// <summary>Is Connect on a thread of the pool.</summary>
        public static Task<Client> ConnectAsync(string addresses, string credentialsFile = "", ulong clusterID = 0, long timeoutMilliseconds = 0, bool disableCompression = false, string rack = "") =>
            Task.Run(() => Connect(addresses, credentialsFile, clusterID, timeoutMilliseconds, disableCompression, rack));

        /// <summary>Is ConnectToRelays on a thread of the pool.</summary>
        public static Task<Client> ConnectToRelaysAsync(string relays, string credentialsFile = "", ulong clusterID = 0, long timeoutMilliseconds = 0, bool disableCompression = false, string rack = "") =>
            Task.Run(() => ConnectToRelays(relays, credentialsFile, clusterID, timeoutMilliseconds, disableCompression, rack));

        /// <summary>
        /// Disposes every client of this domain, with its writers, views and watches, and returns the errors of their final flushes.
        /// The unload of a domain calls it, and so does the Unity package on leaving play mode.
        /// </summary>
        public static RingKVException[] DisposeAll() => OpenHandles.DisposeAllButReaders();

        /// <summary>Is ringkv_poll: exchanges one tick's messages, and expects the next call after nextPollDelay.</summary>
        public void Poll(TimeSpan nextPollDelay)
        {
            using (Reference self = AddReference()) Native.Check(Native.ringkv_poll(self.Pointer, nextPollDelay.Ticks * 100));
        }

        public Future Fetch(params string[] keys) => Start((handle, list, future) => Native.ringkv_fetch(handle, list, (UIntPtr)keys.Length, future), keys);

        public Future FetchTTL(string key) => Start((handle, list, future) => Native.ringkv_fetch_ttl(handle, list[0], future), key);

        /// <summary>Reads the keys under prefix from the cluster. A page's last key is the next one's after. A limit of 0 means all.</summary>
        public Future Scan(string prefix, string after = "", uint limit = 0, bool isReverse = false, bool omitsValues = false) => Start((handle, list, future) =>
        {
            var options = new Native.ScanOptions { After = list[1], Limit = limit, IsReverse = isReverse ? 1 : 0, OmitsValues = omitsValues ? 1 : 0 };
            return Native.ringkv_scan(handle, list[0], &options, future);
        }, prefix, after);

        /// <summary>The ttlMilliseconds with which a conditional write keeps the deadline of its key.</summary>
        public const long KeepTTL = -1;

        /// <summary>Writes a key that has no value, with no writer. Otherwise it fails with Status.Exists, and Future.GetResult has the newest item.</summary>
        public Future Create(string key, byte[] value, long ttlMilliseconds = 0) =>
            Start((handle, list, future) => Native.ringkv_create(handle, list[0], list[1], ttlMilliseconds, future), new KeyList(new[] { Native.StrictUTF8.GetBytes(key), Native.CheckNotNull(value, nameof(value)) }));

        /// <summary>Is Create for a key without an owner that has this version. Otherwise it fails with Status.Conflict. Version 0.0 matches a key without a value.</summary>
        public Future CompareAndSwap(string key, ulong generation, ulong counter, byte[] value, long ttlMilliseconds = 0) =>
            Start((handle, list, future) => Native.ringkv_compare_and_swap(handle, list[0], generation, counter, list[1], ttlMilliseconds, future),
                new KeyList(new[] { Native.StrictUTF8.GetBytes(key), Native.CheckNotNull(value, nameof(value)) }));

        public Future CompareAndDelete(string key, ulong generation, ulong counter) =>
            Start((handle, list, future) => Native.ringkv_compare_and_delete(handle, list[0], generation, counter, future), key);

        /// <summary>Atomically replaces the value of a key without an owner by the result of compute, and returns that. Null deletes the key. It repeats compute after each conflict.</summary>
        public Task<byte[]> UpdateAsync(string key, Func<Item, byte[]> compute, long ttlMilliseconds = 0, CancellationToken cancellationToken = default(CancellationToken)) =>
            Updater.UpdateAsync(this, key, compute, ttlMilliseconds, cancellationToken);

        /// <summary>Saves a message for the owner of address. It is applied once for each id, so repeat it after any error.</summary>
        public Future Send(string address, string id, byte[] body, SendOptions options = default(SendOptions)) => StartMessage(false, address, id, body, options);

        /// <summary>Is Send that also waits for the acknowledgement. The result is one item, whose Value is the reply.</summary>
        public Future Call(string address, string id, byte[] body, SendOptions options = default(SendOptions)) => StartMessage(true, address, id, body, options);

        Future StartMessage(bool isCall, string address, string id, byte[] body, SendOptions options) => Start((handle, list, future) =>
        {
            SendOptions copy = options;
            return isCall ? Native.ringkv_call(handle, list[0], list[1], list[2], &copy, future) : Native.ringkv_send(handle, list[0], list[1], list[2], &copy, future);
        }, new KeyList(new[] { Native.StrictUTF8.GetBytes(address), Native.StrictUTF8.GetBytes(id), Native.CheckNotNull(body, nameof(body)) }));

        public View OpenView(long maxBytes = 0)
        {
            IntPtr view;
            using (Reference self = AddReference()) Native.Check(Native.ringkv_open_view(self.Pointer, maxBytes, out view));
            return OpenHandles.Add(new View(view));
        }

        public Writer OpenWriter(string name, ulong ifEpoch = 0, long leaseMilliseconds = 0)
        {
            var options = new Native.WriterOptions { IfEpoch = ifEpoch, LeaseMilliseconds = leaseMilliseconds };
            IntPtr writer;
            using (Reference self = AddReference()) Native.Check(Native.ringkv_open_writer(self.Pointer, Native.EncodeText(name), &options, out writer));
            return OpenHandles.Add(new Writer(writer));
        }

        /// <summary>Is OpenWriter on a thread of the pool.</summary>
        public Task<Writer> OpenWriterAsync(string name, ulong ifEpoch = 0, long leaseMilliseconds = 0) => Task.Run(() => OpenWriter(name, ifEpoch, leaseMilliseconds));

        public WriterWatch WatchWriters(string prefix)
        {
            IntPtr watch;
            using (var list = new KeyList(prefix))
            using (Reference self = AddReference()) Native.Check(Native.ringkv_open_writer_watch(self.Pointer, list.Keys[0], out watch));
            return OpenHandles.Add(new WriterWatch(watch));
        }
    }

    /// <summary>The loop of Client.UpdateAsync, which an unsafe class cannot contain.</summary>
    static class Updater
    {
        internal static async Task<byte[]> UpdateAsync(Client client, string key, Func<Item, byte[]> compute, long ttlMilliseconds, CancellationToken cancellationToken)
        {
            byte[] value = null;
            // No key has this version, so the first conflict reads the newest item.
            for (Future write = client.CompareAndDelete(key, ulong.MaxValue, ulong.MaxValue); ;)
            {
                Item newest;
                using (write)
                {
                    try
                    {
                        await write.WaitAsync(cancellationToken).ConfigureAwait(false);
                        return value;
                    }
                    catch (RingKVException error) when (error.Status == Status.Conflict) { newest = write.GetResult()[0]; }
                }
                value = compute(newest);
                write = value == null ? client.CompareAndDelete(key, newest.Generation, newest.Counter) : client.CompareAndSwap(key, newest.Generation, newest.Counter, value, ttlMilliseconds);
            }
        }
    }

    /// <summary>Is ringkv_send_options.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct SendOptions
    {
        public long DeduplicationMilliseconds, TTLMilliseconds, MaxInboxKeys;
    }

    /// <summary>One delivery to the owner of Address. Acknowledge it with Batch.Ack.</summary>
    public sealed class Message
    {
        public string Address { get; internal set; }
        public string ID { get; internal set; }
        public byte[] Body { get; internal set; }
        internal byte[] Token;
    }

    public enum WriterState { Alive, Closed, LeaseLapsed, Adopted, Recovered }

    /// <summary>The state of a writer name.</summary>
    public struct WriterEvent
    {
        public Bytes Name;
        public ulong Epoch;
        public bool IsAlive { get; internal set; }
        public WriterState State { get; internal set; }
    }

    public sealed unsafe class WriterWatch : Handle
    {
        internal WriterWatch(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.ringkv_close_writer_watch(closed);

        /// <summary>Future.WaitForWriterEvents returns its result. A future that is disposed before it was seen complete loses no event.</summary>
        public Future Poll() => Start((handle, list, future) => Native.ringkv_poll_writers(handle, future));
    }

    public sealed unsafe class View : Handle
    {
        internal View(IntPtr pointer) : base(pointer) { }
        internal override void Close(IntPtr closed) => Native.ringkv_close_view(closed);

        public long LagNanoseconds { get { using (Reference self = AddReference()) return Native.ringkv_get_lag(self.Pointer); } }

        public void SetTick(TimeSpan delay, TimeSpan interval)
        {
            using (Reference self = AddReference()) Native.Check(Native.ringkv_set_tick(self.Pointer, delay.Ticks * 100, interval.Ticks * 100));
        }

        public Future Watch(params string[] keys) => Start((handle, list, future) => Native.ringkv_watch(handle, list, (UIntPtr)keys.Length, future), keys);
        public Future Unwatch(params string[] keys) => Start((handle, list, future) => Native.ringkv_unwatch(handle, list, (UIntPtr)keys.Length, future), keys);
        public Future WatchPrefix(string prefix) => Start((handle, list, future) => Native.ringkv_watch_prefix(handle, list[0], future), prefix);
        public Future UnwatchPrefix(string prefix) => Start((handle, list, future) => Native.ringkv_unwatch_prefix(handle, list[0], future), prefix);

        public Reader OpenReader()
        {
            IntPtr reader;
            using (Reference self = AddReference()) Native.Check(Native.ringkv_open_reader(self.Pointer, out reader));
            return OpenHandles.Add(new Reader(reader));
        }
    }

    /// <summary>Reads a view from memory. One thread at a time may use it and its items.</summary>
    public sealed unsafe class Reader : Handle
    {
        readonly Lifetime tickLifetime = new Lifetime { EndingCalls = "Reader.EndTick or Dispose" };
        readonly Lifetime changesLifetime = new Lifetime { EndingCalls = "the next Reader.TakeChanges, EndTick or Dispose" };
        // The lists that the keys of this tick's items point into.
        readonly Dictionary<KeyList, Reference> keyLists = new Dictionary<KeyList, Reference>();
        Native.Item[] nativeItems = new Native.Item[0];

        internal Reader(IntPtr pointer) : base(pointer) { }

        internal override void Close(IntPtr closed)
        {
            InvalidateItems();
            Native.ringkv_close_reader(closed);
        }

        /// <summary>Returns false if key is not watched. It leaves item.Key empty.</summary>
        public bool TryGet(string key, out Item item)
        {
            byte[] encoded = Native.StrictUTF8.GetBytes(key);
            using (Reference self = AddReference())
            fixed (byte* data = encoded)
            {
                Native.Item source;
                Status status = Native.ringkv_get(self.Pointer, new Native.Bytes(data, encoded.Length), &source);
                source.Key = default(Native.Bytes);
                item = default(Item);
                item.Borrow(ref source, tickLifetime);
                return CheckWatched(status);
            }
        }

        /// <summary>Sets an item for each key, and returns false if any is not watched. It allocates only for a longer list than before.</summary>
        public bool TryGetMany(KeyList keys, Item[] items)
        {
            if (items.Length < keys.Count) throw new ArgumentException($"items has {items.Length} elements for {keys.Count} keys");
            if (nativeItems.Length < keys.Count) nativeItems = new Native.Item[keys.Count];
            using (Reference self = AddReference())
            fixed (Native.Item* source = nativeItems)
            {
                if (!keyLists.ContainsKey(keys)) keyLists.Add(keys, keys.AddReference());
                Status status = Native.ringkv_get_many(self.Pointer, keys.Keys, (UIntPtr)keys.Count, source);
                for (int index = 0; index < keys.Count; index++) items[index].Borrow(ref source[index], tickLifetime);
                return CheckWatched(status);
            }
        }

        /// <summary>The items are valid until the next TakeChanges or EndTick.</summary>
        public Item[] TakeChanges()
        {
            using (Reference self = AddReference())
            {
                changesLifetime.Version++;
                Native.Check(Native.ringkv_take_changes(self.Pointer, out Native.Item* source, out UIntPtr count));
                var items = new Item[(int)count];
                for (int index = 0; index < items.Length; index++) items[index].Borrow(ref source[index], changesLifetime);
                return items;
            }
        }

        public void EndTick()
        {
            using (Reference self = AddReference())
            {
                InvalidateItems();
                Native.ringkv_end_tick(self.Pointer);
            }
        }

        void InvalidateItems()
        {
            tickLifetime.Version++;
            changesLifetime.Version++;
            foreach (Reference reference in keyLists.Values) reference.Dispose();
            keyLists.Clear();
        }

        static bool CheckWatched(Status status)
        {
            if (status != Status.NotWatched) Native.Check(status);
            return status == Status.Ok;
        }
    }

    /// <summary>What a put requires of its key. It fails with Status.NotFound or Status.Exists, and so does its whole commit.</summary>
    public enum Condition { None, IfExists, IfAbsent }

    [StructLayout(LayoutKind.Sequential)]
    public struct PutOptions
    {
        public long TTLMilliseconds;
        int isEphemeral;
        /// <summary>Only a put may have one. It lies in the padding of ringkv_put_options, so the library gets it separately.</summary>
        public Condition Condition;

        internal PutOptions CheckRelease() => Condition == Condition.None ? this : throw new ArgumentException("a release takes no Condition");

        internal Native.WriteKind GetPutKind()
        {
            switch (Condition)
            {
                case Condition.None: return Native.WriteKind.Put;
                case Condition.IfExists: return Native.WriteKind.PutIfExists;
                case Condition.IfAbsent: return Native.WriteKind.PutIfAbsent;
                default: throw new ArgumentOutOfRangeException(nameof(Condition));
            }
        }

        public bool IsEphemeral { get => isEphemeral != 0; set => isEphemeral = value ? 1 : 0; }
    }

    /// <summary>Writes to keys with one {tag}, for Writer.Commit. It copies their values.</summary>
    public sealed class Batch
    {
        internal readonly List<byte[]> Keys = new List<byte[]>();
        internal readonly List<byte[]> Values = new List<byte[]>();
        internal readonly List<Native.Write> Writes = new List<Native.Write>();

        public Batch Put(string key, byte[] value, PutOptions options = default(PutOptions)) => Add(options.GetPutKind(), key, value, options);
        public Batch Delete(string key) => Add(Native.WriteKind.Delete, key, new byte[0]);
        public Batch DeleteIfExists(string key) => Add(Native.WriteKind.DeleteIfExists, key, new byte[0]);

        /// <summary>If finalValue is null, the key keeps its value, and its deadline unless options has a TTL.</summary>
        public Batch Release(string key, byte[] finalValue = null, PutOptions options = default(PutOptions)) =>
            Add(finalValue == null ? Native.WriteKind.ReleaseKeepValue : Native.WriteKind.Release, key, finalValue ?? new byte[0], options.CheckRelease());

        /// <summary>The batch must also write message.Address. If its commit fails, later writes of its keys fail until they are acquired again.</summary>
        public Batch Ack(Message message, byte[] reply = null) => Add(Native.WriteKind.Ack, message.Token, reply ?? new byte[0]);

        /// <summary>The message is sent if and only if the commit is saved. A failure is as with Ack.</summary>
        public Batch Send(string address, byte[] body) => Add(Native.WriteKind.Send, address, body);

        Batch Add(Native.WriteKind kind, string key, byte[] value, PutOptions options = default(PutOptions)) => Add(kind, Native.StrictUTF8.GetBytes(key), value, options);

        Batch Add(Native.WriteKind kind, byte[] key, byte[] value, PutOptions options = default(PutOptions))
        {
            Values.Add((byte[])Native.CheckNotNull(value, nameof(value)).Clone());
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
        internal override bool CanCloseFail => true;

        public ulong Epoch { get { using (Reference self = AddReference()) return Native.ringkv_get_epoch(self.Pointer); } }

        /// <summary>The future fails with Status.Closed or Status.Fenced once the writer is that, also if it is idle.</summary>
        public Future Done() => Start((handle, list, future) => Native.ringkv_get_done_future(handle, future));

        /// <summary>Whether Err is Status.Fenced because the cluster was recovered. Saved writes may then be lost: reopen the name at Epoch, and load its keys.</summary>
        public bool IsRecovered { get { using (Reference self = AddReference()) return Native.ringkv_is_writer_recovered(self.Pointer) != 0; } }

        /// <summary>Returns null until the future of Done has failed, and then its error.</summary>
        public RingKVException Err()
        {
            using (Reference self = AddReference())
            {
                Status status = Native.ringkv_get_writer_error(self.Pointer);
                return status == Status.Ok ? null : new RingKVException(status);
            }
        }

        /// <summary>Starts a write whose failure only Flush and Dispose report.</summary>
        public void Put(string key, byte[] value, PutOptions options = default(PutOptions)) => Native.Check(StartPut(key, value, options, null));

        public Future PutWithFuture(string key, byte[] value, PutOptions options = default(PutOptions))
        {
            IntPtr future;
            Native.Check(StartPut(key, value, options, &future));
            return new Future(future);
        }

        /// <summary>Only the task reports the write's failure, so use Put for a write that nobody awaits.</summary>
        public Task<Item[]> PutAsync(string key, byte[] value, PutOptions options = default(PutOptions), CancellationToken cancellationToken = default(CancellationToken)) =>
            PutWithFuture(key, value, options).AsTask(cancellationToken);

        public Future Delete(string key) => Start((handle, list, future) => Native.ringkv_delete(handle, list[0], future), key);
        public Future DeleteIfExists(string key) => Start((handle, list, future) => Native.ringkv_delete_if_exists(handle, list[0], future), key);
        public Future Acquire(string key, bool isForced = false) => Start((handle, list, future) => Native.ringkv_acquire(handle, list[0], isForced ? 1 : 0, future), key);
        public Future LoadOwnKeys(string prefix) => Start((handle, list, future) => Native.ringkv_load_own_keys(handle, list[0], future), prefix);
        public Future Adopt(string name, ulong epoch) => Start((handle, list, future) => Native.ringkv_adopt(handle, list[0], epoch, future), name);
        public Future Flush() => Start((handle, list, future) => Native.ringkv_flush(handle, future));

        /// <summary>If finalValue is null, the key keeps its value, and its deadline unless options has a TTL.</summary>
        public Future Release(string key, byte[] finalValue = null, PutOptions options = default(PutOptions)) => Start((handle, list, future) =>
        {
            fixed (byte* data = finalValue)
            {
                var value = new Native.Bytes(data, finalValue?.Length ?? 0);
                return Native.ringkv_release_with_options(handle, list[0], finalValue == null ? null : &value, options.CheckRelease(), future);
            }
        }, key);

        public Future AcquireGroup(string[] keys, bool isForced = false) =>
            Start((handle, list, future) => Native.ringkv_acquire_group(handle, list, (UIntPtr)keys.Length, isForced ? 1 : 0, future), keys);

        /// <summary>Dispose the future at once to leave a failure to Flush.</summary>
        public Future Commit(Batch batch) => Start((handle, keys, future) =>
        {
            Native.Write[] writes = batch.Writes.ToArray();
            using (var values = new KeyList(batch.Values.ToArray()))
            {
                for (int index = 0; index < writes.Length; index++)
                {
                    writes[index].Key = keys[index];
                    writes[index].Value = values.Keys[index];
                }
                fixed (Native.Write* first = writes) return Native.ringkv_commit(handle, first, (UIntPtr)writes.Length, future);
            }
        }, new KeyList(batch.Keys.ToArray()));

        /// <summary>Delivers the messages of address to TakeMessages. Call it after each successful acquisition of address.</summary>
        public Future Subscribe(string address) => Start((handle, list, future) => Native.ringkv_subscribe(handle, list[0], future), address);

        public void Unsubscribe(string address)
        {
            using (var list = new KeyList(address))
            using (Reference self = AddReference()) Native.Check(Native.ringkv_unsubscribe(self.Pointer, list.Keys[0]));
        }

        /// <summary>Returns the messages that have arrived since the last call.</summary>
        public Message[] TakeMessages()
        {
            using (Future taken = Start((handle, list, future) => Native.ringkv_take_messages(handle, future)))
            using (Reference result = taken.AddReference())
            {
                Native.Message* source = Native.ringkv_get_messages(result.Pointer, out UIntPtr count);
                var messages = new Message[(int)count];
                for (int index = 0; index < messages.Length; index++, source++)
                {
                    messages[index] = new Message { Address = source->Address.ToString(), ID = source->ID.ToString(), Body = source->Body.ToArray(), Token = source->Token.ToArray() };
                }
                return messages;
            }
        }

        Status StartPut(string key, byte[] value, PutOptions options, IntPtr* future)
        {
            byte[] encoded = Native.StrictUTF8.GetBytes(key);
            using (Reference self = AddReference())
            fixed (byte* keyData = encoded, valueData = Native.CheckNotNull(value, nameof(value)))
            {
                return Native.ringkv_put_if(self.Pointer, new Native.Bytes(keyData, encoded.Length), new Native.Bytes(valueData, value.Length), options, options.Condition, future);
            }
        }
    }

    static unsafe class Native
    {
        internal static byte[] CheckNotNull(byte[] argument, string name) => argument ?? throw new ArgumentNullException(name);

        // Encoding.UTF8 would replace every unpaired surrogate by U+FFFD, and so give different strings one key.
        internal static readonly Encoding StrictUTF8 = new UTF8Encoding(false, true);

        const string Library = "ringkv";

        [StructLayout(LayoutKind.Sequential)]
        public struct Bytes
        {
            public readonly byte* Data;
            readonly UIntPtr length;

            public Bytes(byte* data, int length) { Data = data; this.length = (UIntPtr)length; }
            public int Length => (int)length;

            public byte[] ToArray()
            {
                var copy = new byte[Length];
                if (Length > 0) Marshal.Copy((IntPtr)Data, copy, 0, Length);
                return copy;
            }

            public override string ToString() => Length == 0 ? "" : Encoding.UTF8.GetString(Data, Length);
        }

        [StructLayout(LayoutKind.Sequential)]
        public struct Item
        {
            public Bytes Key, Value, Owner;
            public ulong Generation, Counter;
            public long LagNanoseconds;
            public int IsFound, Reserved;
        }

        [StructLayout(LayoutKind.Sequential)]
        public struct WriterEvent
        {
            public Bytes Name;
            public ulong Epoch;
            public int IsAlive;
            public WriterState State;
        }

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

        [StructLayout(LayoutKind.Sequential)]
        public struct ScanOptions
        {
            public Bytes After;
            public uint Limit;
            public int IsReverse, OmitsValues;
        }

        [StructLayout(LayoutKind.Sequential)]
        public struct Message
        {
            public Bytes Address, ID, Body, Token;
        }

        public enum WriteKind { Put, Delete, Release, ReleaseKeepValue, PutIfExists, PutIfAbsent, DeleteIfExists, Ack, Send }

        [StructLayout(LayoutKind.Sequential)]
        public struct Write
        {
            public WriteKind Kind;
            public Bytes Key, Value;
            public PutOptions Options;
        }

        public static void Check(Status status)
        {
            if (status != Status.Ok) throw new RingKVException(status);
        }

        public static byte[] EncodeText(string text) =>
            text.IndexOf('\0') < 0 ? StrictUTF8.GetBytes(text + "\0") : throw new ArgumentException("a name, address or path contains U+0000");

        public static string GetLastError()
        {
            byte* text = ringkv_get_last_error();
            int length = 0;
            while (text[length] != 0) length++;
            return new Bytes(text, length).ToString();
        }

        [DllImport(Library)] static extern byte* ringkv_get_last_error();
        [DllImport(Library)] public static extern Status ringkv_wait(IntPtr future, long timeoutMilliseconds);
        [DllImport(Library)] public static extern Item* ringkv_get_result(IntPtr future, out UIntPtr count);
        [DllImport(Library)] public static extern void ringkv_free_future(IntPtr future);
        [DllImport(Library)] public static extern Status ringkv_open_completion_queue(out IntPtr queue);
        [DllImport(Library)] public static extern void ringkv_close_completion_queue(IntPtr queue);
        [DllImport(Library)] public static extern Status ringkv_notify_on_completion(IntPtr future, IntPtr queue);
        [DllImport(Library)] public static extern Status ringkv_take_completion(IntPtr queue, long timeoutMilliseconds, out IntPtr future);
        [DllImport(Library)] public static extern Status ringkv_connect_in_rack(Config* config, byte* rack, out IntPtr client);
        [DllImport(Library)] public static extern Status ringkv_connect_to_relays(Config* config, byte* rack, out IntPtr client);
        [DllImport(Library)] public static extern Status ringkv_close(IntPtr client);
        [DllImport(Library)] public static extern Status ringkv_poll(IntPtr client, long nextPollNanoseconds);
        [DllImport(Library)] public static extern Status ringkv_fetch(IntPtr client, Bytes* keys, UIntPtr count, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_fetch_ttl(IntPtr client, Bytes key, IntPtr* future);
        [DllImport(Library)] public static extern long ringkv_get_ttl(IntPtr future);
        [DllImport(Library)] public static extern Status ringkv_scan(IntPtr client, Bytes prefix, ScanOptions* options, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_create(IntPtr client, Bytes key, Bytes value, long ttlMilliseconds, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_compare_and_swap(IntPtr client, Bytes key, ulong generation, ulong counter, Bytes value, long ttlMilliseconds, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_compare_and_delete(IntPtr client, Bytes key, ulong generation, ulong counter, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_send(IntPtr client, Bytes address, Bytes id, Bytes body, SendOptions* options, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_call(IntPtr client, Bytes address, Bytes id, Bytes body, SendOptions* options, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_subscribe(IntPtr writer, Bytes address, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_unsubscribe(IntPtr writer, Bytes address);
        [DllImport(Library)] public static extern Status ringkv_take_messages(IntPtr writer, IntPtr* future);
        [DllImport(Library)] public static extern Message* ringkv_get_messages(IntPtr future, out UIntPtr count);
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
        [DllImport(Library)] public static extern Status ringkv_get(IntPtr reader, Bytes key, Item* item);
        [DllImport(Library)] public static extern Status ringkv_get_many(IntPtr reader, Bytes* keys, UIntPtr count, Item* items);
        [DllImport(Library)] public static extern Status ringkv_take_changes(IntPtr reader, out Item* items, out UIntPtr count);
        [DllImport(Library)] public static extern void ringkv_end_tick(IntPtr reader);
        [DllImport(Library)] public static extern Status ringkv_open_writer(IntPtr client, byte[] name, WriterOptions* options, out IntPtr writer);
        [DllImport(Library)] public static extern ulong ringkv_get_epoch(IntPtr writer);
        [DllImport(Library)] public static extern Status ringkv_close_writer(IntPtr writer);
        [DllImport(Library)] public static extern Status ringkv_get_done_future(IntPtr writer, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_get_writer_error(IntPtr writer);
        [DllImport(Library)] public static extern int ringkv_is_writer_recovered(IntPtr writer);
        [DllImport(Library)] public static extern Status ringkv_put_if(IntPtr writer, Bytes key, Bytes value, PutOptions options, Condition condition, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_delete(IntPtr writer, Bytes key, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_delete_if_exists(IntPtr writer, Bytes key, IntPtr* future);
        [DllImport(Library)] public static extern Status ringkv_release_with_options(IntPtr writer, Bytes key, Bytes* finalValue, PutOptions options, IntPtr* future);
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
