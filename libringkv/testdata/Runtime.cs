// Calls the library while the runtime collects garbage and handles faults, both of which use signals.
using System;
using System.Collections.Generic;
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
        using (Writer leased = client.OpenWriter(name, leaseMilliseconds: 60000))
        {
            leased.Commit(new Batch().Put(gold, new byte[] { 7 }).Put(listing, new byte[0], new PutOptions { TTLMilliseconds = 3600000 })).WaitAndDispose();
            leased.Put(presence, new byte[0], new PutOptions { IsEphemeral = true });
        }
        using (WriterWatch watch = client.WatchWriters(name))
        using (Future poll = watch.Poll())
        using (Future ttl = client.FetchTTL(listing))
        {
            WriterEvent state = poll.WaitForWriterEvents().Single();
            Require(state.Name.ToString() == name && !state.IsAlive, "a closed writer");
            using (Future adoption = rescuer.Adopt(name, state.Epoch)) Require(adoption.Wait().Length == 2, "no ephemeral key in the adoption");
            Require(ttl.Wait()[0].IsFound && ttl.TTLNanoseconds > 3000000000000, "a TTL of about an hour");
        }
        rescuer.Commit(new Batch().Release(gold).Delete(listing)).WaitAndDispose();
        using (Future group = rescuer.AcquireGroup(new[] { listing, gold })) Require(!group.Wait()[0].IsFound && group.Wait()[1].Value.ToArray()[0] == 7, "the commit");
    }

    static void Main(string[] arguments)
    {
        string name = "runtime é/" + Guid.NewGuid();
        using (Client client = Client.Connect(arguments[0], timeoutMilliseconds: 60000))
        using (Writer writer = client.OpenWriter(name))
        using (View view = client.OpenView())
        {
            CheckTakeover(client, writer, name + " leased");
            view.WatchPrefix(name).WaitAndDispose();
            List<Thread> threads = Enumerable.Range(0, 3).Select(index => new Thread(() => RunTicks(view, writer, name + index))).ToList();
            threads.ForEach(thread => thread.Start());
            for (int count = 0; count < int.Parse(arguments[1]); count++)
            {
                GC.Collect();
                Thread.Sleep(1);
            }
            isStopped = true;
            threads.ForEach(thread => thread.Join());
        }
    }
}
