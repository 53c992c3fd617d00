// Calls the library while the runtime collects garbage, handles faults and starts child processes, all of which use signals.
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Threading;
using RingKV;

static class Program
{
    static volatile bool isStopped;
    static volatile string missingText = null;

    static void RunTicks(View view, Writer writer, string key)
    {
        var items = new Item[1];
        using (var keys = new KeyList(key))
        using (Reader reader = view.OpenReader())
        {
            for (int tick = 0; tick < 10 || !isStopped; tick++)
            {
                writer.PutWithFuture(key, BitConverter.GetBytes(tick)).WaitAndDispose();
                for (int round = 0; round < 200; round++)
                {
                    if (!reader.TryGetMany(keys, items) || BitConverter.ToInt32(items[0].Value.ToArray(), 0) != tick) throw new Exception($"{key} lacks tick {tick}");
                    GC.KeepAlive(Enumerable.Range(0, 100).Select(index => new byte[index]).ToList());
                }
                reader.EndTick();
                try { Console.WriteLine(missingText.Length); } catch (NullReferenceException) { }
            }
        }
    }

    static void Require(bool condition, string description)
    {
        if (!condition) throw new Exception("expected " + description);
    }

    // Checks the layout of each structure that the zones example does not use.
    static void CheckTakeover(Client client, Writer rescuer, string name)
    {
        string gold = "{" + name + "}gold", listing = "{" + name + "}listing", presence = "{" + name + "}presence";
        Future done;
        using (Writer leased = client.OpenWriter(name, leaseMilliseconds: 60000))
        {
            leased.Commit(new Batch().Put(gold, new byte[] { 7 }).Put(listing, new byte[0], new PutOptions { TTLMilliseconds = 3600000 })).WaitAndDispose();
            leased.Put(presence, new byte[0], new PutOptions { IsEphemeral = true });
            Require(leased.Err() == null, "no error of a live writer");
            done = leased.Done();
        }
        using (done) Require(done.Status == Status.Closed, "a closed writer's future");
        using (WriterWatch watch = client.WatchWriters(name))
        using (Future poll = watch.Poll())
        using (Future ttl = client.FetchTTL(listing))
        {
            WriterEvent state = poll.WaitForWriterEvents().Single();
            Require(state.Name.ToString() == name && !state.IsAlive && state.State == WriterState.Closed, "a closed writer");
            using (Future adoption = rescuer.Adopt(name, state.Epoch)) Require(adoption.Wait().Length == 2, "no ephemeral key in the adoption");
            Require(ttl.Wait()[0].IsFound && ttl.TTLNanoseconds > 3000000000000, "a TTL of about an hour");
        }
        rescuer.Commit(new Batch().Release(gold, null, new PutOptions { TTLMilliseconds = 3600000 }).Delete(listing)).WaitAndDispose();
        rescuer.Release(presence, new byte[0], new PutOptions { TTLMilliseconds = 3600000 }).WaitAndDispose();
        foreach (string key in new[] { gold, presence })
        {
            using (Future ttl = client.FetchTTL(key)) Require(ttl.Wait()[0].Owner.Length == 0 && ttl.TTLNanoseconds > 3000000000000, "a released key with a TTL");
        }
        using (Future group = rescuer.AcquireGroup(new[] { listing, gold })) Require(!group.Wait()[0].IsFound && group.Wait()[1].Value.ToArray()[0] == 7, "the commit");
    }

    static void CheckReusedBuffer(Client client, Writer writer, string name)
    {
        string[] keys = { "{" + name + "}first", "{" + name + "}second" };
        var buffer = new byte[] { 1 };
        Batch batch = new Batch().Put(keys[0], buffer);
        buffer[0] = 2;
        batch.Release(keys[1], buffer);
        buffer[0] = 3;
        writer.Commit(batch).WaitAndDispose();
        using (Future items = client.Fetch(keys)) Require(items.Wait().Select(item => item.Value.ToArray()[0]).SequenceEqual(new byte[] { 1, 2 }), "the values at the time of each call");
    }

    // Dispose repeats the failure of a write, unless its future has reported it.
    static void CheckHandledErrors(Client client, Writer owner, string key)
    {
        owner.PutWithFuture(key, new byte[0]).WaitAndDispose();
        using (Writer refused = client.OpenWriter(key)) RequireNotOwner(refused.PutWithFuture(key, new byte[0]).WaitAndDispose);
        Writer unobserved = client.OpenWriter(key);
        unobserved.PutWithFuture(key, new byte[0]).Dispose();
        RequireNotOwner(unobserved.Dispose);
    }

    static void CheckConditions(Writer writer, string order, string refund)
    {
        PutOptions ifExists = new PutOptions { Condition = Condition.IfExists }, ifAbsent = new PutOptions { Condition = Condition.IfAbsent };
        Batch cancellation = new Batch().DeleteIfExists(order).Put(refund, new byte[1], ifAbsent);
        RequireStatus(Status.NotFound, writer.PutWithFuture(order, new byte[1], ifExists));
        RequireStatus(Status.NotFound, writer.Commit(cancellation));
        RequireStatus(Status.Ok, writer.PutWithFuture(order, new byte[1], ifAbsent));
        RequireStatus(Status.Exists, writer.PutWithFuture(order, new byte[1], ifAbsent));
        RequireStatus(Status.Ok, writer.Commit(cancellation));
        RequireStatus(Status.NotFound, writer.DeleteIfExists(order));
        RequireStatus(Status.NotFound, writer.Commit(new Batch().Put(order, new byte[1], ifExists)));
    }

    static void RequireStatus(Status expected, Future write)
    {
        Status actual = Status.Ok;
        try { write.WaitAndDispose(); } catch (RingKVException failure) { actual = failure.Status; }
        Require(actual == expected, $"{expected}, not {actual}");
    }

    static void RequireNotOwner(Action call)
    {
        try { call(); } catch (RingKVException error) when (error.Status == Status.NotOwner) { return; }
        throw new Exception("expected Status.NotOwner");
    }

    static void RequireDisposed(Func<object> access, string description)
    {
        try { access(); } catch (ObjectDisposedException) { return; }
        throw new Exception("expected ObjectDisposedException for " + description);
    }

    static unsafe void CheckLifetimes(Client client, Writer writer, View view, string key)
    {
        string value = new string('v', 1000);
        writer.Put(key, System.Text.Encoding.UTF8.GetBytes(value));
        try
        {
            writer.Put(key + "\ud800", new byte[0]);
            Require(false, "an exception for a key with an unpaired surrogate");
        }
        catch (ArgumentException) { }
        Item acquired;
        using (Future future = writer.Acquire(key)) acquired = future.Wait()[0];
        WriterEvent state;
        using (WriterWatch watch = client.WatchWriters(acquired.Owner.ToString()))
        using (Future poll = watch.Poll()) state = poll.WaitForWriterEvents().First(each => each.IsAlive);
        // These reuse the memory of both futures.
        for (int count = 0; count < 20; count++) writer.PutWithFuture(key + count, new byte[1000]).WaitAndDispose();
        Require(acquired.Key.ToString() == key && acquired.Value.ToString() == value && acquired.Value.ToArray()[999] == 'v', "an item that outlives its future");
        Require(state.Name.ToString() == acquired.Owner.ToString(), "an event that outlives its future");
        RequireDisposed(() => (IntPtr)acquired.Value.Data, "a pointer into a disposed future");

        Reader reader = view.OpenReader();
        var items = new Item[1];
        var keys = new KeyList(key);
        using (keys) reader.TryGetMany(keys, items);
        using (new KeyList(new string('x', key.Length))) Require(items[0].Key.ToString() == key, "a key that outlives its list");
        RequireDisposed(() => reader.TryGetMany(new Func<KeyList>(() => { using (var disposed = new KeyList(key)) return disposed; })(), items), "a disposed list");
        Item change = reader.TakeChanges()[0];
        reader.TakeChanges();
        RequireDisposed(() => change.Key.ToString(), "a change after the next TakeChanges");
        Bytes held = items[0].Value;
        Require(held.ToString() == value, "a value until the end of its tick");
        reader.EndTick();
        RequireDisposed(() => held.ToArray(), "a value after EndTick");
        reader.TryGet(key, out Item item);
        reader.Dispose();
        RequireDisposed(() => item.Value.ToString(), "a value after the reader's Dispose");

        // A future that is disposed during a Wait of another thread stays valid for that call.
        WriterWatch idleWatch = client.WatchWriters(key);
        idleWatch.Poll().WaitAndDispose();
        Future pending = idleWatch.Poll();
        Exception outcome = null;
        var waiter = new Thread(() => { try { pending.Wait(); } catch (Exception error) { outcome = error; } });
        waiter.Start();
        Thread.Sleep(50);
        pending.Dispose();
        idleWatch.Dispose();
        waiter.Join();
        Require(outcome is ObjectDisposedException || (outcome as RingKVException)?.Status == Status.Closed, "a closed poll, got " + outcome);
    }

    static void Main(string[] arguments)
    {
        string name = "runtime é/" + Guid.NewGuid();
        using (Client client = Client.Connect(arguments[0], timeoutMilliseconds: 60000))
        using (Writer writer = client.OpenWriter(name))
        using (View view = client.OpenView())
        {
            CheckTakeover(client, writer, name + " leased");
            CheckReusedBuffer(client, writer, name + " batch");
            CheckConditions(writer, "{" + name + "}order", "{" + name + "}refund");
            CheckHandledErrors(client, writer, name + " refused");
            view.WatchPrefix(name).WaitAndDispose();
            CheckLifetimes(client, writer, view, name + "/lifetime");
            List<Thread> threads = Enumerable.Range(0, 3).Select(index => new Thread(() => RunTicks(view, writer, name + index))).ToList();
            threads.ForEach(thread => thread.Start());
            for (int count = 0; count < int.Parse(arguments[1]); count++)
            {
                GC.Collect();
                using (Process child = Process.Start("true")) child.WaitForExit();
            }
            isStopped = true;
            threads.ForEach(thread => thread.Join());
        }
    }
}
